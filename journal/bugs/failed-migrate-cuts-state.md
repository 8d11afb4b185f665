# A failed `migrate` kept only 1,000 characters of the state

**Found by** an independent tester (a model), on live edits and timers.

**How it showed.** A list of 2,000 numbers failed to migrate. The key was deleted, and `errors` had 201 of them.

**Cause.** The state was only quoted in the cause, and the failure's value was the input that had touched it.

**Fix.** The failure's value is now the state, as it was saved and in its old type. It takes the path of any large failed value.

**Test.** `TestAStateThatFailsToMigrateGoesWholeToErrors`, which failed with the state left out.
