# `release` overlooked a present value that an effect was owed

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** An effect was added while its host slept, and a backup taken. The old Body acted on the present value, and the recovered one did so again
after its release.

**Cause.** `release` looked for queued values and due timers. A deploy's present values are neither.

**Fix.** It also waits for each component on the way to an effect that is owed one, or has yet to emit its first value.

**Cost.** A new effect must be able to run before the release, even if its source turns out to have no present value.

**Test.** `TestALaterDeployIsHeldAndItsPresentValueEndsInDoubt`, which failed before.
