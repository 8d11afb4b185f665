# Renaming an input overwrote a saved time

**Found by** an independent tester (a model), on live edits and timers.

**How it showed.** A variable held the time at which a door was last opened, from a `map` of `now`. After the input was renamed, it held the time of
the deploy.

**Cause.** A fingerprint has the names of a component's sources, so a rename edited every reader. A kept slot behind an edited component is filled
anew, by running the input's last value through the map at the time of the deploy.

**Fix.** The deploying host builds a reader again with its sources' old names, and marks it the same if the fingerprint then agrees. A rename so also
no longer restarts the effects that read it. Any true edit of that map would still have overwritten the time, so a kept slot is no longer refilled
through a component that reads the time.

**What failed.** Taking the names out of the fingerprint would have made every component look edited at the first deploy after an upgrade, and set off
this very bug.

**Test.** `TestAnEditDoesNotRewriteASavedTime` and `TestRenamesAndRollbacksChangeNoOutput`, which failed before.
