# A disk that filled, or was freed, killed the action that was running (open)

**Found by** an independent tester (a model), on a real tmpfs under one holder of three.

**How it showed.** A command opened a valve, and was killed before it shut it. The value was in doubt, its answer never came, and the next action began.
The host lived, and the Body kept its majority. Freeing the disk did the same.

**Cause.** A member restarts, under a new boot, when its store fails or comes back, when a read fails, and when it gives up its copy. Its effects are
stopped with it, and the leader takes the old boot for a lost host.

**The fix that failed.** The effects passed to the next member, and the old one bade its peers farewell, so that the leader held back the successor.
Where the farewell was lost, [the next action overtook the running one](relayed-remount-overlaps.md), so it was undone.

| Option | Why not |
|---|---|
| Restart only when the action has ended | The Body would lack that holder, or its only one, for as long as a command's timeout. |
| Let the action run, and settle it late | It would be in doubt meanwhile, the next would overtake it, and its answer would go to `errors`. |
| Wait a while for every lost host | Every real loss would move its effects later. |
| Let it run only under its lease | The next member may need longer than a lease to hear from a leader, and a lone holder without a store has none. Not built. |

**Test.** `TestAnActionOutlastsAStoreThatFailsAndComesBack`, alone and as one holder of three, marked as a known bug.
