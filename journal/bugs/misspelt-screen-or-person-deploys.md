# A misspelt screen or person deploys without a word

**Open. Found by** an independent tester (a model).

**How it shows.** `prefer = ["kichen"]` and `seen_by = ["Mum"]` deploy, though the screen offers `kitchen` and the sign-in is for `mum`. The display then goes to any screen, and mum lacks the tile.

**Cause.** Nothing compares those names with the Body's sign-ins.

**A fix** has not been tried. A deploy should name them, and not refuse, since a program often comes before its sign-ins.

**Test.** `TestKnownFaultsOfThePage`, marked.
