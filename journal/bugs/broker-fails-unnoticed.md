# The broker could fail without anyone noticing

**Found by** a review of the design (by a model). No ordinary input is known to cause either case.

## Large messages rested on unchecked rules

A message of over 512 bytes is stored once, and its uses are counted. The ledger trusts that its key is written only once. If the broker had ever released such a message before holding it,
it would have stored an empty one or written the key again, and later delivered nothing without an error.

**Fix.** Holding or releasing a message after its last release is now an error, and so is a missing message or page of a queue. The step is then never proposed.
The broker's test rig also fails on a second write to any such key. None of these checks has fired, in the fault test's 300 seeds or in the simulator.

**Test.** `TestALargeMessageThatIsNotHeldIsAnError`, which failed before.
