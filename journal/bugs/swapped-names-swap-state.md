# Swapping two names swapped their state and waiting actions

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** One deploy renamed `one` to `two` and `two` to `one`, each with `renamed_from`, and asked nothing. A door's sum of 1 and 2 was then 1002, and a lamp's waiting value was posted to the door.

**Cause.** The attribute may stay in the file, so it counts only until its new name is deployed. Here that name was there from the start.

**Fix.** The deploy is refused if the running program has both names, and did not have that attribute already. The same holds for groups, and in `bodyline test`. A rollback goes by what really happened, as before.

**What lost.** To carry the swap out. Swapping back gives the very same attributes, and so would be ignored. And a file that was deployed again, after a version without them, would swap once more, unasked.

**Cost.** A swap takes two deploys. An old file whose attribute names two running components is refused until that is taken out.

**Test.** `TestARenameToANameInUseIsRefused`, which fails without the fix.
