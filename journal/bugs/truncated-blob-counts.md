# A large value that was cut short counted as held

**Found by** an independent tester (a model), on edge cases.

**How it showed.** One holder's file was truncated. The other two were removed with `--shrink`, and the value was gone. `health` passed throughout.

**Cause.** Any file with a sealed name was taken as whole, and nothing read it until it was used. Damage was remembered only in memory.

**Fix.** A file that is too short is not sealed, and damage takes the seal off on disk. Before an old holder leaves, the new ones read every large value and check its hash.

**Cost.** A change of holders reads all large values once. That was not timed.

**Test.** `TestAFileThatIsCutShortIsNotHeld` and `TestDamageIsRememberedThroughARestart`.
