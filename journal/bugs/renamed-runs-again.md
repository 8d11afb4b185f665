# A renamed component that could not run was said to run again

**Found by** an independent tester (a model), who mixed troubles with deploys.

**How it showed.** A component had no host, and the program had been told so. A deploy renamed it. `troubles` then said that the new name cannot run, and last that the old one "can run again".

**Cause.** A trouble is known by its subject's name, and any end of a refusal had those words.

**Fix.** If the program no longer has that name, the text says that it left the program.

**Test.** `TestAComponentThatIsDeployedAwayIsNotSaidToRunAgain`, which failed before.
