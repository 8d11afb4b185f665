# A state file that was cut to nothing passed the start's checks

**Found by** a reviewer (a model), reading the fix for [full disks](full-store-never-opens.md).

**How it showed.** In a test. The store opened without a word, so its holder counted as sound until something read the lost values. That read did report damage, and no wrong value came back.

**Cause.** A full disk empties files that nothing will read, so a start took every empty one for such a file.

**Fix.** A start that finds one reads all that it must keep, and sets the store aside if that fails.

**What lost.** A list of the files that were emptied. It needs room on a disk that has none, and stores that were emptied already lack it.

**Cost.** The state is read once at each start, until compaction has removed those files.

**Test.** `TestAFileOfValuesThatIsCutToNothingIsDamage`, which failed before.
