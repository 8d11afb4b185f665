# `held_back` was not said again in a second outage

**Found by** an independent tester (a model), as a lead from reading.

**How it showed.** Lines behind one in doubt were refused. `send` said so at once in the first outage, and stayed silent in a later one with the same reason.

**Cause.** It told only of a reason that differed from the last, however long ago that was.

**Fix.** The reason is forgotten once the lines that it held back have had their outcomes.

**Cost.** None.

**Test.** `TestLinesTellOfRefusalsInEachOutage`, which failed before.
