# Replacing a holder on crowded hosts

**A replacement is slow only while its Body's hosts have a long queue, or the Body has no majority. Its number of commits matters little.** So nothing was cut from the protocol. We mended what let the queue grow, and three waits that started work again.
In six runs with new seeds, the worst took 2.8 to 4.9 s, at up to twice capacity. One more Body waited 20.8 s, since the schedule had left it no majority. With a split across it, the worst still takes 15 s.

## Where the time goes

Temporary traces timed each of the owner's requests, and each step of the leader. [The runs](cadence.md#sooner-back-to-work) had three cores, on which `78350ae1` serves about 85 Bodies. These are mean seconds.

| Build; Bodies (seed) | Invite | Join | Status | Retire, with the change of holders |
|---|---|---|---|---|
| `4e02b0f3`; 150 (504) | 0.2 | 0.9 | 0.4 | 0.6 |
| `4e02b0f3`; 180 (502), where the lab was starved | 3.9 | 1.9 | 1.3 | 1.9 |
| `4b360408`; 110 (521) | 0.3 | 0.6 | 0.2 | 0.7 |
| `4b360408`; 170 (522) | 0.4 | 1.4 | 0.7 | 0.9 |

In one case of the second run, the four commits from the joint state to its confirmation took 0.33 s of the whole 9.1. The slow cases were of these kinds.

| Kind | Seen | Now |
|---|---|---|
| The hosts did not know that they were crowded, so nothing rested. | p50 29 s, and some never | [Fixed](bugs/fullest-host-is-not-crowded.md) |
| The queue was in the clients' process, which the host cannot see. The lab woke up to 1 s late from a sleep of 20 ms, while waves took the hosts 150 ms. | All of a run at 9 to 10 s | A client that rests [counts its own delay](cadence.md#sooner-back-to-work). That helped in one run of two. |
| A split or a sleep left no majority. The lab's figure includes that. | 3 to 17 s more | It must wait. |
| After a split, a campaign was lost. | 0.9 to 3.5 s more | [Fixed](bugs/vote-overtakes-greeting.md) |
| The winner doubted its links, and resigned at once. | About 1 s more | On crowded hosts it first serves for 4 s. |
| The host that held the invite fell asleep. | 10 s more | [Fixed](bugs/invite-waits-for-a-sleeper.md) |
| The removal waited for another holder that had just returned, probably because its catching up was [postponed](returns.md). | Up to 5.4 s more | Open. The successor has its seat by then. |

The lab has four threads at most beside 25 hosts, so on three or four cores it gets too little time at twice capacity. A real machine's lab has a larger share. We did not change that, but some traced runs gave the hosts a niceness of 10 in place of 5, to see their own faults.

## Sends wait for a change of holders

On a crowded leader, new sends now wait while a change of holders is unsaved, and followers have their turns first until it has ended. We have measured that only in the simulator, where a commit takes seconds.
These are the 20 seeds of `TestABodyThatRestsReplacesAHolderWithinTenSeconds`.

| Build | Mean, s | Worst | Over 10 s |
|---|---|---|---|
| `4e02b0f3`, the first 18 seeds | 10.1 | 14.8 | 9 |
| A draft in which any wave may come a second before the end of a rest | 14.2 | 25.5 | 14 |
| `e7d1eeeb`, where only a wave that is alone may | 11.1 | 22.0 | 12 |
| **Kept:** sends wait (`f13569d7`) | 8.9 | 15.1 | 5 |
| They also wait between the steps of a change, on the ten odd seeds | 9.7, against 9.9 | 14.7 | 4 |

The last was an edit of five lines, and is not in the history. **The test still fails.** In the worst seed the first plan after the loss takes 3.8 s, and one commit takes 4 s while sends wait. We infer that work which was admitted earlier fills the turns: a value costs those hosts 200 times as much as a real one.

## Not built

- **A join that names whom it replaces.** It would save the status and the request to retire, or about 1 s of 3.5 at twice capacity. It needs a new record, and would end none of the slow kinds.
- **Fewer confirming commits.** They keep a change of holders safe, and took a few tenths of a second in all.

## Outputs that still lacked values

[A run of 768 Bodies](fleet-disk.md#through-a-storm-and-churn) left nine outputs without saved values, and kept no logs, so those cannot be traced. The collapse above gave the same sign: 669 outputs of 36 Bodies lacked values 20 s after the load.
Of those Bodies, 29 were still delivering. Six waited after a reboot for a holder that had not been replaced yet, and one waited for a successor that alone offered a sensor. Only one disk was lost in that run.

With `c6be5bfc`, 130 Bodies on three cores went through a storm and churn with `--slow 2`, which stalls two hosts' disks (seed 541). There was no violation, and everything was delivered and checked 10 s after the load. That run had its files in memory, so a saturated disk remains untried.
