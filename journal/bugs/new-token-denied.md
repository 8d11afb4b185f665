# A member that has just been cut off answers 401 to a new token (open)

**Found by** an independent tester (a model), in the check of a record.

**How it showed.** For the 0.5 to 1.5 s until a member noticed the cut, it called a token that had been issued meanwhile unknown or revoked. After that it answered 503.

**Cause.** It goes by its own belief that it has a majority.

**What was weighed.** Asking the leader before each denial would be exact, but would let any stranger make the Body write to its log. It has not been built.

**Test.** `TestAMemberThatHasJustBeenCutOffDeniesNoNewToken`, marked as a known bug that shows now and then.
