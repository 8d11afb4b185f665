# `coop replace` could not move a Body of one

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed.** `replace` could not move a Body of one.

**Cause.** It never asked the old host.

**Fix.** It does if no other member is up.

**Cost.** None known.

**Test.** `TestReplacingTheOnlyHost`.
