# MQTT subscribers that stopped reading filled a host's memory

**Found by** an independent tester (a model), at the limits.

**How it showed.** 200 devices each got one message of 3 MB, and stopped reading. A host with 256 MiB held 675 MiB.

**Cause.** A connection's window let it have one message of any size on its way, and nothing bounded the sum of the windows.
Reading found a second cause: a delivery that waited kept the whole of its batch in memory, which can be 12 MiB.

**Fix.** Deliveries [draw on a pool](../memory-account.md#deliveries) of 32 MiB for each listener, and wait in their queues on disk while it is empty. A delivery that must wait at the listener is copied out of its batch.
The same run now leaves the host at 148 MiB.

**Tests.** `TestDeliveriesWaitForTheMemoryOfTheirListener` and `TestOnlyStalledSubscribersThatKeepOthersWaitingAreClosed` failed before, and so did `TestSubscribersThatStopReadingFitOnABoardAndLoseNothing` on a real host. `TestTheBrokerHearsThatASlowClientStillReads` covers slow readers.

## The peak grew with the cores

While 50 such subscribers all read again, under a `GOMEMLIMIT` of 112 MiB, the host took 171 to 206 MiB with four cores and 253 to 277 with 32. The test was first given four cores, and an independent tester (a model) judged that this hid a growth that users would meet.

**Cause.** We guessed at buffers that Go keeps for each processor, but the collector's trace showed the same heap on both, of at most 107 MB. In a build with the C library, which `go install` makes, the store takes its memory from there. That library keeps what is freed in an arena for each thread, beyond Go's limit. Released binaries are built without it.

**Fix.** Only C code or the environment at a start can change that. So if the arenas could take a quarter of its memory, `run` starts its own program again, in the same process, with `MALLOC_ARENA_MAX=1`. On 32 cores the host then took 176 to 190 MiB in three runs.
A fixed threshold for mapping did as well (173), but maps and clears each large block anew. **Cost:** on such a host, what a program with its own kinds does before `bodyline.Main` happens twice.

The test now gives its host 32 cores on any machine, and failed so before.

## Large messages wait (open)

While stalled subscribers hold the whole pool, a message of over 32 KiB waits for it, though its own subscriber reads. The wait is up to 30 s for each 32 MiB of stalled deliveries ahead of it, or less if keep-alives end those connections.
That takes at least eight stalled subscribers with different messages. Smaller messages go on, unless they are behind a large one for the same client.

The cure is to send a large message over the link in pieces, as its socket takes them. That changes the link's protocol, and was not built.
`TestStalledSubscribersHoldUpNoLargeMessageOfAnother` is marked to fail.

## An election forgot the count

The count was in the leader's memory. A new leader began at nothing, so each election let stalled subscribers take up to 32 MiB more.

**Fix.** From version 7, a session's stored progress ends with what its connection has of the pool. It is saved in the same step as the deliveries and reports that change it, so a new leader's count is exact. To have the listener say what it holds would need a new event, and would miss the batches that are yet to be sent again.

**Cost.** A session that has some of the pool is stored with each such step, also at QoS 0. `TestANewLeaderKnowsWhatAListenerHolds` was marked to fail.
