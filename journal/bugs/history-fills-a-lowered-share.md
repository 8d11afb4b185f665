# A history blocked its inputs on a full disk, or under a lowered share

**Found by** a script that gave a Body less room than its history's quota.

**How it showed.** The inputs that fed the history were refused until its quota was lowered or its values expired. So a chart of a sensor could stop every rule that used the sensor.

**Cause.** A history kept within its own quota, but could not see how much room the holders had.

**Fix.** The leader tells runners when a holder is short of room. Each history then [keeps its size](../history.md#when-a-holder-is-short-of-room), and no longer counts toward the limit.

**Test.** One lowered the share, and one filled the disk. Both had values refused before.

**Since then** the cap [has been removed](history-drops-for-room.md), and these tests replaced.
