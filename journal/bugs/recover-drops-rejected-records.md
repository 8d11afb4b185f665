# `recover` on a holder that was out of step lost saved values without a word

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** After an upgrade every holder rejected a committed record, and `status` advised `recover`. It printed "Recovered", three saved values were gone, and `errors` was empty.

**Cause.** The replay of the survivor's log ignored rejections.

**Fix.** It counts them. `recover` names the gap before it asks, and again when it is done, and the new Body has it in `errors`. The records cannot be kept, since that state has no place for them.

**What lost.** Refusing. A Body whose holders all differ has no other way on.

**Cost.** Without `--yes`, the log is replayed twice.

**Test.** `TestASalvageReportsTheRecordsThatItRejects`, which fails without the report. The tester's script showed all three reports on each holder.
