# An edit of a user swallowed a dead device's will

**Found by** an independent tester (a model), on the Body's broker.

**How it showed.** A smoke sensor died, with a will that was delayed by five seconds. Meanwhile the owner gave its user one more topic, and typed the same password. `online` stayed retained, and nothing was reported.

**Cause.** Each typed password got a new salt, and so counted as new. A will from under an earlier password was discarded in silence.

**Fix.** A password that matches the stored hash is no change, so it also closes no connection. After a real change, or a suspension, the will is still withheld, since a thief could have left a command as one. That is now reported.

**Cost.** One more slow hash for each edit. A new password leaves a report for each connected device that has a will.

**Test.** `TestOnlyANewPasswordWithholdsAWillAndThatIsReported`, which failed before.
