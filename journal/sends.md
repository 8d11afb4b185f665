# The two ends of a wave

**A connection's wave is one frame, one operation, one waiter and one receipt, and is cut into its batches only when they fare differently.**
The client writes the send records as an entry holds them, so no rule of the log changed. Deliveries share a frame, and all of a connection's
acknowledgements are one binary record. @@SUMMARY

## The problem

With 60 Bodies a wave has about 125 inputs for 23 paths. It was 23 frames, operations, tickets, waiters and receipts, and 23 frames of deliveries.
Each output acknowledged once a second with a command that was written as JSON four times and read six times. On the hosts, all that was about 14%
of the profile. The client took 3.3 µs an input, against 0.9 in a flood and the prototype's 0.8. [waves.md](waves.md) expected one send for the wave to remove most of both.

## The design

A wave is send records, each behind its length. Its batches take consecutive ids, and an answer names a range of ids.

| Place | The wave stays whole | It is cut |
|---|---|---|
| The session checks each batch | One request | Around a batch that is wrong |
| The gateway | One operation and one ticket | If a sender waits for credit or for blobs, or the window has no room for it all |
| The leader judges each batch | Consecutive sends of one entry share a waiter | A batch that waits or is refused leaves a hole in the range |
| The answer | One receipt | The gateway cuts an operation when an answer covers only part of it |

So order, repeats, gaps and refusals are judged for each sender exactly as before, and one slow input holds up no other. A receipt's credit is a
multiple of the batch's weight (`credit.Grant`), so that one number serves 23 senders of different rates. In the simulator, all senders at one host share waves.

Other designs, which were not built:

- **One sequence for the connection**, with each value naming its input. A refusal of one input then takes values out of the middle of a sequence, and named
  senders, sources and format 1 would all keep the old record and its judge. It would save about 20 bytes and one lookup for each batch.
- **A new record for the wave.** It must be accepted or rejected whole, so the leader would judge twice. An entry is already a run of records.
- **One receipt, always.** Every input of a wave would wait for the slowest.

An acknowledgement that has no effect is listed in the result, and its record is still accepted. Otherwise one reader that had been taken over would
block all the others of its connection.

@@REST
