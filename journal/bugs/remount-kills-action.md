# A disk that filled, or was freed, killed the action that was running

**Found by** an independent tester (a model), on a real tmpfs under one holder of three.

**How it showed.** A command opened a valve, and was killed before it shut it. The value was in doubt, its answer never came, and the next action began.
The host lived, and the Body kept its majority. Freeing the disk did the same.

**Cause.** A member restarts, under a new boot, when its store fails or comes back, when a read fails, and when it gives up its copy. Its effects are
stopped with it, and the leader takes the old boot for a lost host.

**The fix that failed.** The effects passed to the next member, and the old one bade its peers farewell, so that the leader held back the successor.
Where the farewell was lost, [the next action overtook the running one](relayed-remount-overlaps.md), so it was undone.

**Fix.** The effects pass to the next member again, but nothing rests on a message from the old one. The leader takes the host for lost, as before, and the successor waits out the lease.
Meanwhile the next member writes a `Resume` to the log. If no successor has claimed, the ledger makes the old tenure a closing one of the new boot, which holds the successor back until the action has ended.
Its confirmation then clears the doubt, and its answer is emitted in order.

A timer that needs no member cuts the action short unless the `Resume` is granted in time. It runs for the recorded lease less 100 ms, from the old member's end. The successor's wait begins after that end, and so ends later.
A lost message therefore costs what a crash does, and never an overlap. For a lone holder the timer starts only at its next plan, since no successor can be chosen before.

| Option | Why not |
|---|---|
| Restart only when the action has ended | The Body would lack that holder, or its only one, for as long as a command's timeout. |
| Let the action run, and settle it late | It would be in doubt meanwhile, the next would overtake it, and its answer would go to `errors`. |
| Wait a while for every lost host | Every real loss would move its effects later. |
| Drop the replica in place, and keep the boot | It covers a store that fails. One that comes back needs a new boot, since only the boot that was given a replica id may create that replica, and an emptied disk must not do so twice. |
| Keep a lost host's tenure closing for one lease | No doubt would show meanwhile, but every real loss would take a second plan and a second wait. |

**Cost.** A real loss is no slower. The action is listed as in doubt while it goes on. It is still cut short if the member takes longer than the lease to come back, as with a long log to replay, a lost majority, or a store that fails again and again.

**Test.** `TestAnActionOutlastsAStoreThatFailsAndComesBack`, alone and as one holder of three, which failed before. Behind a relay, the action went on in 8 of 8 runs under the race detector.
`bequest_test.go` in `host/edge` and `resume_test.go` in `core/ledger` force each way of being too late. The simulator's members pass their effects on too.
