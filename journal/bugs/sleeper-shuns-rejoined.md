# A sleeper never accepted a removed host that had joined again

**Found by** an independent tester (a model), on membership.

**How it showed.** Two of three holders ran and were connected, but saved nothing. Both advised `recover`.

**Cause.** The sleeper knew the other's key as a former member's. It therefore still listed the Body to it, so the other never showed its admission, and all that it sent was answered with the news of its removal.

**Fix.** A former member whose greeting names a later view than the sleeper has needs no telling, and is shut out like a stranger. It then knocks, and shows its admission.

**Cost.** None known.

**Test.** `TestASleeperAcceptsAHostThatWasRemovedAndJoinedAgain`.
