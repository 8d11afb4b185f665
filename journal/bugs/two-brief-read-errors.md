# Two brief read errors set a sound store aside (open)

**Found by** an independent tester (a model), on the latest fixes.

**How it shows.** One file fails for 0.2 s twice, 15 s apart, on one of three holders. Its store is set aside, and with another holder off the Body stops until that returns. This came with [the fix for bad sectors](state-bad-sector.md).

**Cause.** A good read does not reset `Sectors.lasts`, and `refillable` counts holders that are away.

**Fix.** Not attempted. Both need mending.

**Test.** None in the project yet.
