# Outputs that got their host back multiplied their backlog

**Found by** an independent tester (a model), on real hosts, in two forms.

**How it showed.**

- 1.5 MB waited for 800 outputs, whose host returned. From the next checkpoint on, every holder stopped with "a state write is over the limit of 1024 MiB", about 50 times in 90 s, and took 1.8 GB.
- 43 MiB waited for two outputs, under a limit of 64. On their return the Body counted 86, and refused an unrelated smoke alarm.

**Cause.** A plan [hands a backlog over by number](../backlogs.md). What was on disk was lent to each outbox, but what was still in memory was filed in each, and so written once for each. Every loan also counted in full, though all share one copy.

**Options,** all argued.

| Option | Verdict |
|---|---|
| The leader forwards only so many bytes in a plan | It cannot know what a follower has in memory, and a log that has the record already would still stop its holders |
| A checkpoint goes in several writes | It is no longer atomic, and the disk still gets 1.2 GB |
| **Values in memory are lent too** | Chosen |

**Fix.** A queue that lends keeps its values in memory until a checkpoint has put them in its folder, once, even if a deploy has discarded it meanwhile. A checkpoint looks as it did, so a host can go back, and a holder that was stuck replays the same record and goes on.
The Body's size counts each lent range once, and not at all while its queue still counts it.

Each outbox lists its own uses of large values. At first those still counted in full, and the leader left them to the runner if they would pass the limit. That failed on a real host:
a runner passes only their names, so 126 MiB were counted before any pause. Now a large value that waits in several streams counts once, and 16 KiB for each further stream.
That still bounds the lists, and the leader forwards no more of them than fit under the limit.

**Tests.** `TestForwardedValuesAreHeldWrittenAndCountedOnce` and `TestOutputsThatReturnLeaveRoomForOtherInputs` failed before. The seeded tests of loans and segments now meet loans in memory.
