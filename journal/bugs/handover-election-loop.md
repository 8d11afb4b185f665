# A lone holder with a slow disk could not be replaced

**Found by** an independent tester (a model), on the fixes to `remove`.

**How it showed.** The only holder took 45 ms or more to sync, and its heir was fast. `remove` never ended: there were 46 elections in 90 s, and the Body needed both hosts.

**Cause.** A campaign's patience went by the candidate's own disk. The heir gave up after 60 ms, while the old holder was still saving its vote. Having no failure, that one then stood first, won, and so reset the heir's backoff, only to resign again.

**Fix.** A campaign that needs the vote of a holder which would rather not lead gets the longest patience, a second, at once.

| Option | Why not |
|---|---|
| Keep the backoff from one election to the next | It takes several failed hand-overs to grow, and then slows every recovery. |
| Announce each disk's sync time | It changes all the time, and each change is a message to all. |

**Cost.** If such a vote goes astray, the next campaign is up to a second later. The tester's removals now take 0.7 to 0.8 s.

**Test.** `TestALoneHolderWithASlowDiskCanBeReplaced`, which failed before.
