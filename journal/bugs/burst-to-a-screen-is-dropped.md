# A burst to an open screen is dropped, and `losses` does not say so

**Open. Found by** an independent tester (a model), in Chromium.

**How it shows.** Of 30 values that were sent at once to a display with the default `keep`, an open and healthy screen missed nine. The card [says how many were not kept](value-counts-as-shown-unseen.md), but `bodyline losses` says that nothing is lost.

**Cause.** `judge.Gone` lets all but the newest `keep` values go as soon as they are written, and a screen gets 16 at a time. The Body keeps no count of the values that `keep` dropped before anybody took them.

**A fix** has not been tried. The judge would have to hold values past `keep` while a screen has the display, with a bound for a screen that is always slower than its source, and count those that it drops. Both change what a replica stores, so they need a new record and a checker in the simulator. Until then, give the display a `keep` as large as its bursts.

**Test.** `TestKnownFaultsOfThePage`, marked.
