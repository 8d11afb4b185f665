# A log whose last write is garbled with its header passes for whole

**Found by** an independent tester (a model), on disks and upgrades. This bug is open.

**How it showed.** Under `trust-reboots`, two holders saved a value while the third was away, and then lost power. The last KiB of one log was overwritten. That holder and the third served without the value, and the other stopped with two histories when it returned.

**Cause.** The store knows [a torn write](torn-end-votes.md) by its header, and a bad sector can take that too. The log then looks like an old image, so the default roll call waits for the other holders, but `trust-reboots` does not.

**Why it is open.** Log files are reused, so arbitrary bytes follow the last frame of a sound log too. Counting those as torn would have most reboots wait, which undoes the setting.
Each write could leave an end mark after itself, whose absence would show damage. That changes the log's format and every save, and has not been tried.

**Test.** `TestALastFrameThatIsGarbledWithItsHeaderIsToldAfterAReboot` is marked to fail.
