# An output's backlog overflowed a connected subscriber's queue

**Found by** an independent tester (a model), on the Body's broker.

**How it showed.** The host of an `mqtt_out` was away while 2,000 values of 5 KB were saved, in a Body with a limit of 64 MiB. When it returned, a subscriber at QoS 1 that took 2 ms for each message lost 912 of them.

**Cause.** The broker publishes an output's values as fast as it can read them, and one session's queue held a sixteenth of the Body's limit. The bytes had fitted in the Body a moment before.

**Fix.** A subscriber that is reading borrows the room that the Body does not need, and its oldest messages go again if the Body does. A value that is over a second old has room even in a full Body, since it only moves.

| Option | Why not |
|---|---|
| The output waits for a reader that is behind | One slow dashboard delays every lamp on that output, for as long as the load lasts. |
| It waits only once the broker's share is used up | The same, later. A steady flow gets there too, and the wait then makes every value look like a backlog. |
| A cursor into the outbox for each subscriber | It copies nothing, but the outbox then stays full for the slowest, so the Body refuses that program's inputs. It also needs a second kind of queue. |
| Leaving queues out of the Body's limit, as the error stream is | A host's disk allowance would no longer hold. |

**A wrong guess.** The first fix still lost 50 of 1,550 messages of a backlog that filled the Body. A value counted twice while its step was unsaved, in the outbox and in the queue. Unsaved takes are now subtracted.

**Cost.** A subscriber that reads nothing can fill 7/8 of the Body in its first 30 seconds. Messages of up to 512 bytes are copied for each reader, so several slow readers of a backlog that is near the limit still lose some, with a report.

**Tests.** `TestAnOutputsBacklogWaitsForAConnectedSubscriber`, `TestABacklogThatFillsTheBodyReachesEveryReaderAndWaitsForNone` and `TestAReaderBorrowsRoomAndGivesItBackWhenTheBodyNeedsIt`.
