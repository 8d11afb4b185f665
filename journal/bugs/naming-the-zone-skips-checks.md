# The deploy that named the zone skipped the other checks of state

**Found by** an independent tester (a model), on recent fixes.

**How it showed.** One deploy replaced `localtime` and added a field to a record that a key used whole. It asked nothing, and a count went 1, 2, 1.

**Cause.** A program with that zone [cannot be loaded](naming-the-zone-discards-state.md), so the deploy knew only its fingerprints, which leave out the records of a key.

**Fix.** The program is also built under a stand-in for its zone. That never runs, and a deploy compares with it as usual.

**Cost.** Such a program is read twice.

**Test.** `TestTheDeployThatNamesTheZoneStillChecksKeys`, which failed before.
