# `dismiss` cleared the report of dropped failures without printing it

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** 100,500 values failed, so the error stream dropped 500. `dismiss` printed only the failures, and the one record of the loss was gone.

**Cause.** The count of dropped values was each replica's own, so the judge could not put it in its answer.

**Fix.** It is now [in the log](keep-raised-wedges-output.md), and `dismiss` returns it with the rest.

**Cost.** None.

**Test.** `TestDismissSaysHowManyFailuresWereDropped` fails without it.
