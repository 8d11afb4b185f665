# Local times in the repeated hour were read an hour early

**Found by** an independent tester (a model), with stand-ins for real devices.

**How it showed.** A plug stamped its readings 02:10, 02:40, 02:10, 02:40 and 03:10 as the clocks went back. A filter for fresh readings dropped the third and the fourth.

**Cause.** A time without an offset was always taken for the first of the two.

**Fix.** Payloads, `parse` and `parsetime` take the one nearer to `now`. That is the value's own time, so a replay gives the same answer. `schedule` keeps the first.

**What lost.** "The latest that is not in the future" bears a longer delay, but is an hour wrong as soon as a device's clock is a second ahead.

**What is left.** A reading of that hour which takes over half an hour to arrive can be read an hour late. Its text does not say which was meant.

**Test.** `TestAFreshLocalTimeIsReadRightAsTheClocksGoBack`.
