# A command can outlive its expiry by up to a second

The tester's cases are fixed, and two others are open.

**Found by** an independent tester (a model), on three real hosts at 3,000 messages a second. A message with an expiry of 2 s was repeated after 1.9 s, and reached a subscriber whose host had been cut off after 2.6 s.

**How it shows.** A button's host is paused, and the button repeats its press at another host. In the last row it waits instead. Nothing is reported.

| The `mqtt_out`'s `expiry` | The lock hears it after |
|---|---|
| 0.2 s | 0.71 s |
| 1.1 s | 1.81 s |
| 2.1 s | 2.81 s |
| 0.2 s, with no repeat | 0.82 s |

**Cause.** [Waits on the way to the leader](broker-outage-keeps-old-command.md) were counted coarsely. The broker rounded a repeat's down to whole seconds.
A host counted a wait of under a second as none, and a longer one in quarters of a second, rounded down. Each wait was rounded by itself, so several could add up to more.

**Fix.** Each of those waits is counted in milliseconds. A message that follows a silence is also dated by the kernel, which shows a pause that is too short for the host's pulse.
Messages whose ages are within 20 ms share the greatest of them as they enter the program, since a feed has one age, and a flood would otherwise take a feed for each message.

**Cost.** `bodylab house` ran alternately before and after this and the other fixes of age, on three cores of a busy machine. At 15,000 events a second, an event took 92, 98 and 97 µs before, and 104, 97 and 94 after. The median latency went from 5.2, 5.2 and 6.9 ms to 8.2, 8.1 and 7.0.
The highest rate went from 25,000 and 21,250 to 18,750, 17,500 and 18,750. One more run before them was disturbed, and gave 4,688. We did not find out which fix costs what.

**Tests.** `TestARepeatsWaitCountsInFull` and `TestAWaitOfUnderASecondAtAHostCounts` failed before.

**Still open.** Both were found by reading.

- A block that holds a value back, such as a `delay`, forgets a lateness of under a second, so that a Body which keeps up stores none. The same threshold also tells which waits follow the date (`Lateness.End`), so that needs a field of its own first. `TestAValueThatComesUnderASecondLateLeavesAWaitAsOld` is marked to fail.
- The kernel dates only a socket's last byte. So if a host is stopped for under a second, a later packet hides that much of an earlier one's wait. `TestAMessageAgesThroughAShortPauseOfItsHost` holds a reader for 300 ms on a real socket. A lone message counts all of that, and one that another follows counts none, which is marked to fail.
