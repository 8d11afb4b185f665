# A longer `keep` wedged an output whenever one holder led

**Found by** two independent testers (models), on disks and on whether replicas agree.

**How it showed.** A large value outlived `keep = "3s"` while a holder was off, and `keep` was then raised. That holder said for ever that it was fetching a large value,
and when it led the output delivered nothing. `health` passed.

**Cause.** Each replica let values go for their age by itself, when it checkpointed or led, and removed their blobs. One that replayed the deploy first never let the value go,
and named a blob that no disk had. The error stream's bound on bytes worked the same way, and so did any step of the time between two replicas' checkpoints.

**Fix.** Values expire only by a record. The leader finds what has outlived its keep, and logs it; `Flow.Dropped` is then the floor on every replica. It looks when a reader starts, before a deploy,
when the Body is full, and every 10 s or 4 MiB while values flow. A leader that lacks values because format 2 expired them logs those too, so that old differences close.

**What lost.** Writing the expiry only into the deploy's record mends this case, and leaves the error stream and steps of the time as they were.

**Cost.** A small record for each output that has unread values past their age, at most every 10 s. Such values can now reach a checkpoint before they go.

**Test.** `TestALongerKeepBringsNothingBackOnAHolderThatReplays`, and the random test of ledgers, which draws keeps and expiries. Both are written against the new record, so only the testers' scripts were seen to fail before.
