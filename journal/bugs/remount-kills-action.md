# A disk that filled, or was freed, killed the action that was running

**Found by** an independent tester (a model), on a real tmpfs under one holder of three.

**How it showed.** A command opened a valve, and was killed before it shut it. The value was in doubt, its answer never came, and the next action began.
The host lived, and the Body kept its majority. Freeing the disk did the same.

**Cause.** A member restarts, under a new boot, when its store fails or comes back, when a read fails, and when it gives up its copy. Its effects were
stopped with it, and the leader took the old boot for a lost host.

**Fix.** The effects pass to the next member as ended tenures (`edge.Unfinished`), and close as [after an edit](../effects.md#closing). The old boot bids its peers
farewell, and the new one lists it in its greeting. While either holds, any leader keeps it among the plan's `Closers`. The ledger is unchanged, and the
new member starts at once: only that effect's successor waits.

| Option | Why not |
|---|---|
| Restart only when the action has ended | The Body would lack that holder, or its only one, for as long as a command's timeout. |
| Let the action run, and settle it late | It would be in doubt meanwhile, the next would overtake it, and its answer would go to `errors`. |
| Wait a while for every lost host | Every real loss would move its effects later. |

**Cost.** If a host dies just after its farewell, its busy effects move up to 5 s later. If the next boot takes longer than that to greet, the action
still ends, but as on a paused host: it may be overtaken, and is settled late. A panic still stops the actions, since the fault may be in their drivers.
Sources start again, and report the gap as before.

**Test.** `TestAnActionOutlastsAStoreThatFailsAndComesBack`, alone and as one holder of three. Both fail with the fix taken out.
