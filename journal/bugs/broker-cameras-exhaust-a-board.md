# Many large messages at once took more memory than a board has

**Found by** an independent tester (a model), on limits and a full Body.

**How it showed.** A hundred cameras each published 2 MB at the same moment, and took their host to 370 MiB.

**Cause.** A connection read its whole packet before it asked for credit, so only the number of connections bounded what a host held.

**A fix that failed.** In commit 2ff9130f, a packet of over 64 KiB first took its size from 16 MiB that the process shared, and otherwise waited in the kernel for up to 20 s. The same run then peaked at 173 MiB.
Another independent tester (a model) found two worse bugs in that, so it was taken back.

- Sixteen slow cameras used up the allowance of an idle host. A doorbell's picture waited, the doorbell connected again, and the two seconds in which its old connection is still read ran out. The picture was lost.
- The cameras of a Body without a leader kept the allowance, so a healthy Body on the same host took 20 s over each large message.

**A second fix that failed.** Commit d89c21eb gave each Body an allowance of a sixteenth of the machine's memory, with one apart for packets of up to 512 KiB. A connection that was being taken over did not wait.
Both cases above passed, and the hundred cameras took three hosts to 67, 50 and 153 MiB.

A third tester (a model) had five slow cameras hold that allowance, while a doorbell published 600 KB and hung up. The end of its picture and its DISCONNECT waited in its own kernel. They were lost when it went to sleep, or when a delivery drew a reset, and its will was published.
Any wait in the middle of a packet can do that, so this was taken back too. Charging only for bytes that have come would not help, since half-read packets would then use the allowance up.

**A small step.** A message that waited for credit was in memory twice, as a packet and as an event. The packet is now let go (`TestAMessageThatWaitsForCreditIsInMemoryOnce`, which failed before).
In three runs each on one busy host, the peak fell from between 400 and 524 MiB to between 297 and 346.

**Fix.** The host never stops reading. A packet takes room as its bytes come, from a sixteenth of the host's memory for each Body, and gives it back once it has credit. One that finds no room closes its connection, and that is reported. The first 16 KiB of a packet always have room.
Under a `GOMEMLIMIT` of 192 MiB, the hundred cameras took a host to 89 MiB in place of 239, in one run each. Ten pictures were saved, and the other ninety reported.

| Option | Why not, on paper |
|---|---|
| Skipping the packet, and refusing it on an open connection | That needs a new event, and clients older than version 5 must be disconnected anyway. |
| Writing what has no room to a file | It needs a bound of its own, and wears a card. |

**Cost.** On a small host, such a burst is refused where it might have fitted. The client's will is published, and a client with a lasting session sends the message again when it returns.

**Tests.** `TestAHundredCamerasFitOnABoard` failed before. `TestLargePacketsAreRefusedWhileOthersTakeTheirRoom` replaces a marked test that expected the packets to wait.
