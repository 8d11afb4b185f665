# An upgrade said that it went back, although hosts had kept the binary

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Three hosts kept a binary while a fourth was off. It then failed on the fourth, and the command ended with "stopped and went back".

**Cause.** The verdict told what the plan wanted, and not what the hosts had done.

**Fix.** It counts the hosts that have kept the binary and those still on trial, and says "went back" only if there are none.

**Cost.** None.

**Test.** `TestAnUpgradeSaysThatHostsHaveKeptABinaryThatFailsLater`, which failed before.
