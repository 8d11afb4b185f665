# `coop forget` could not forget a Body that one shared host still answered for

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A household left, and the co-op's hub had been a member. `forget` forgot nothing, and `list`, `revoke` and `deploy --all` failed from then on.

**Cause.** Jobs count a Body without a majority as unreached, but `forget` took only those for which nobody answered. The next survey would have found it again.

**Fix.** `forget` goes by the jobs' test, and notes the Body. A survey lists it again only once it has a majority, so a mistake mends itself.

**Cost.** None.

**Test.** `TestAnEndedBodyIsForgottenThoughAMemberStillAnswers`, which failed before.
