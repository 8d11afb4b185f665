# `remove` said that a holder had gone when another had

**Found by** an independent tester (a model), on the core.

**How it showed.** Two hosts were being replaced, and the removal of one went through the other, which left first. The command printed "Removed" while its host was still the only holder. The tester threw that device away, and lost the Body.

**Cause.** `remove` waited until the member was not in the answering host's view, but the last view of a removed host lists nobody. It also took that host's removal for its caller's.

**Fix.** A removed host confirms only its own removal. Of any other it says at once that the member is still retiring, and that the command may yet take effect.

**What failed.** Mending the second cause alone changed nothing in the test.

**Cost.** Such a `remove` must be run again, to learn how it ends.

**Test.** `TestAHostThatIsRemovedDoesNotSayThatItsCallerWas`, which failed before.
