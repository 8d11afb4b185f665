# `coop metrics` undid `coop add`

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A running `coop metrics` erased what `coop add` added, and jobs left those Bodies out.

**Cause.** Each process wrote its own copy of the inventory.

**Fix.** Each survey reads it afresh, and merges its answers under a lock.

**Cost.** None known.

**Test.** `TestAScrapeKeepsWhatWasAddedMeanwhile`.
