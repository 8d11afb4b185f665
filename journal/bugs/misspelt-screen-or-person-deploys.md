# A misspelt screen or person deployed without a word

**Found by** an independent tester (a model).

**How it showed.** `prefer = ["kichen"]` and `seen_by = ["Mum"]` deployed, though the screen offered `kitchen` and the sign-in was for `mum`. The display then went to any screen, and mum lacked the tile.

**Cause.** Nothing compared those names with the Body's sign-ins.

**Fix.** A deploy and its dry run list the names that no sign-in has. They do not refuse, since a program often comes before its sign-ins, and a misspelt name hides a tile and never shows one.

**Test.** `TestADeployNamesScreensAndPeopleThatNobodyIsSignedInAs` failed before.
