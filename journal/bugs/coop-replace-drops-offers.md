# `coop replace` with a member passed no offers on

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** `replace` with a member passed no offers on.

**Cause.** Only the join carried them.

**Fix.** They are allowed and offered afterwards.

**Cost.** None known.

**Test.** `TestReplacingTheOnlyHost`.
