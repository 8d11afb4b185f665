# A named sender that had sent `-0.0` could not resume after the upgrade

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The same file was said to differ, and the advice, a new name, would have saved every line twice.

**Cause.** The first release summed a zero with its sign, and later ones drop the sign.

**Fix.** A rerun keeps a second sum, with the signs, from the first value where that matters, and accepts either. The log notes where format 3 took over, and no sign counts from there. Sending signed zeros again lost: the log would no longer have one form for each value.

**Cost.** A sender that saves `-0.0` with the first release, and again after the upgrade but before the Body has format 3, may match neither sum. Its earlier lines are then `unknown`, and new ones follow them. Trying every place for the upgrade would take a sum for each negative zero.

**Test.** `TestARerunMatchesASumWithOrWithoutTheSignOfAZero` and `TestARerunIsNotTurnedDownForAnUpgradeBetweenTwoNegativeZeros`, which failed before.
