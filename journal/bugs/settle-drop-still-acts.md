# `settle 1-5 drop` said so, and four of the five were done

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** An effect was stuck on value 1. The command succeeded, and the server later got 2 to 5.

**Cause.** A range was accepted if any number in it matched, and only the stuck value was given up.

**Fix.** The ledger refuses `drop` or `done` for a range that has a waiting value other than the stuck one, and names that value.

**What failed.** Dropping the whole range cannot be promised, since the host may have claimed it. It would also let a generous range throw away values that
nobody has seen.

**Cost.** A generous range that was meant for doubts must now end before the waiting values.

**Test.** `TestARangeThatHasWaitingValuesIsNotDropped`, which fails with the fix taken out.
