# Some recoveries take over five seconds

**Found by** the simulator, in 28 of seeds 1 to 100,000 at `fa5924f`, and by earlier runs of the fleet and the audit. **It is fixed in part:** at `d019ebf` 19 of those seeds are late, by up to 12.1 s.

Each of the 19 was traced, and each cause had an attempt. None of those was kept.
At `0123e14`, where the seeds mean other runs, 18 were late, by up to 13.0 s (seed 8772). Those were not traced.

| Cause | Seeds | Tried | Result |
|---|---|---|---|
| The links of a leader or a candidate flap | 9 | [Seven rules](flapping-leader.md) | At best 21 of 1,200 runs late, for 28 |
| Large values at a distance | 6 | [Three changes](far-large-values.md) | No fewer late runs |
| With blobs, a second plan for a holder that cannot save throws away the first one's work | 2 | That plan waits until 4 s after the last | Seed 60018 passed, and 18547 took 6.4 s for 6.5. `stalled-blobs` did not move in 200 seeds. A reboot would wait that much longer for the holder. |
| New values wait behind a backlog | 1 | A connection holds half as much | Seed 8772 was late elsewhere, by 5.5 s for 12.1. In `strained-hosts`, 1 of 400 for 2, but the longest took 21 s for 23, and 4% fewer values were saved. |
| | | An old backlog shuts its input twice as fast | Seed 2146 of that story took 16 s for 18 |
| Every host starts at once, at round trips of 500 ms | 1 | Runners start before the first plan is saved, though it moves the time | In `far-restart` the median fell from 3.8 to 3.4 s, and 3 of 1,000 were late as before. Timers would go by an unsaved clock. |

In the cold start that was read, the plan came after 3.8 s, and the first values needed another 2.2 s for their way.
Real processes also miss on [crowded hosts](crowded-hosts.md), and with [single sends from afar](far-single-sends.md).

Misses of earlier builds were played again at `a857317` or just before it, once each:

| Case | Result |
|---|---|
| Several faults at 500 ms, `harsh-far` | **1 of 912**, 6.1 s |
| A cold start at a distance, `far-restart` | **1 of 500**, 6.0 s. The hosts met after 1.6 s, and the plan came after 3.8. |
| New values behind a backlog, `strained-hosts` | **2 of 300**, 14 and 18 s, and three of 5 to 11 s within their allowance. The plans came within 0.6 s, and then 11,000 or more older values had to [go first](../credit.md#why-overload-broke-promise-4). |
| Blobs and a stalled store, `stalled-blobs`; blobs with no host, `stranded-blobs` | None of 200, and none of 100. The first was rarer than that before, so it may remain. |
| A slow holder under `many-senders` | None of 1,000, where 2 had failed |
| 13 splits of five processes at round trips of 270 ms, one or more of them with no majority | At most 2.5 s |
| Five losses among values of 2 MiB, all behind one queue of 250 kB at 80 Mbit/s that dropped 6% of packets | Small values took at most 2.5 s, where they had taken 12.7 |
| Four kills under `bench --shape large-state --cores 3 --rate 7000`, in a run of 45 s | At most 0.74 s, and 0.95 s on a return |

**The tests could hide worse.** A run ended at its first late recovery, so a mark for that also covered whatever would have come next, and two marks accepted a Body that was stuck.
Now the run holds its next fault until the outputs flow, and goes on to its end. It is stuck if they deliver nothing for a minute, or if the Body does not settle even without load.
That at once showed [a link filled with repeats](probe-repeats-fill-link.md) and [a copy that never gained](copy-never-finishes.md).

A test excuses a run only if lateness is its one failure, its story is listed in `misses_test.go`, the recovery is within that story's bound, and few of the story's first 60 seeds miss too.
Outside those samples, only the last four stories below are excused. A reviewer took out excuses for `chaos` and six more, which would have covered the seeds that are kept for earlier late recoveries.

| Story | Late runs | Longest seen | Bound |
|---|---|---|---|
| `near-flapping` | 1 of 2,000 | 6.9 s, before the fix | 8 s |
| `far-flapping` | 10 of 600 | 7.2 s, in a trial of the fix | 10 s |
| `far-plans` | 5 of 300 | 12 s | 30 s |
| `far-large-values` | 2 of 120 | 71 s | 2 min |
| `narrow-large-state` | 96 of 1,000 | 54 s | 2 min |

The bound of `harsh-far`, 8 s, rests on the 28 seeds alone.

**Two stuck runs of `narrow-large-state` come from the model.** They are seed 1240 on `bd767aa`, and later 2856, the only one among seeds 1001 to 4000. In both, a clone and its original take each other's sessions
without end, and the run holds the clone's removal until the outputs flow. A real host refuses the second process. With that refusal in the simulator (`refusesClones`), neither is stuck.
The harsher network stays, since it tries more ways to fork.

**`troubled-heir`** had been given the lax roll call, because 13 of 200 seeds were stuck under the strict one. That is [the wait after a reboot](one-old-image.md), here for a holder that is being replaced.
The story again plays both rules. Where the promises allow the wait, every member must name that holder, and a `vouch` must end it. None of 600 seeds fails.

**Test.** `TestKnownMisses`, `TestRecoveriesThatWereSeenLate` and `TestALeadersDiskStallsAmongBlobs` are the expected failures, and `TestKnownMissesStayRare` bounds the first. `TestALateRecoveryHidesNothing` checks the simulator.
