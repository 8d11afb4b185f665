# A variable showed its old value after a new one was saved

**Found by** an independent tester (a model), with a checker of reads on a slow link and no other fault.

**How it showed.** `send mode` said `saved`, and `show mode` then gave the value before. On the page, a switch would flip back.

**Cause.** A send is saved when it is in the variable's inbox, but the report read the variable's state. That changes a step later, which takes a while if its host is distant or paused.

**Fix.** While the inbox has a value that is yet to be taken, the report gives the last one there. Waiting for the step would have made `show` hang for as long as that host does. It costs nothing.

**Test.** `TestAVariableShowsASavedValueThatItHasYetToTake`, which failed before.
