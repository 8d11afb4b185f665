# `remove --shrink` hung behind an earlier removal

**Found by** an independent tester (a model), with random comings and goings.

**How it showed.** Of three holders, one was retiring and waited for a newcomer that never started. Removing another with `--shrink` gave only "no answer", with all hosts up, and both stayed retiring.

**Cause.** [While a holder retires without consent to a shrink](remove-shrinks-without-asking.md), the set stays at three. That rule also overrode the consent that came with the second removal.

**Fix.** The consent is to the Body's having one holder, whichever removal brings it. So the rule yields while a holder is retiring with `--shrink`, and both leave in one change.

**Not chosen.** The second `remove` could have named the first, and asked for that to be repeated with `--shrink`. But there are no sets of two holders, so the owner has already accepted the only possible outcome.

**Tests.** `TestAnAcceptedShrinkDoesNotWaitBehindAnEarlierRemoval`, and `TestAShrinkEndsAnEarlierRemovalsWaitForAnHeir` on real processes. Both failed before.
