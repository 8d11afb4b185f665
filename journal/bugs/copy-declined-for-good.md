# A holder whose disk was full for a moment never took a copy again

**Found by** the simulator, in seeds 3849, 5107, 8728, 11526, 23552 and 29983 at `a247fdd`.

**How it showed.** Something else filled a holder's disk while a copy of the state was on its way, and then freed it. The holder stayed unfit until its process restarted.
Where the majority needed that holder, the Body stopped.

**Cause.** [The fix for a copy that does not fit](catch-up-fills-disk.md) declined every later one until the disk had a quarter more room than at the first offer. A disk that is merely as free as it was never has.

**Fix.** A copy is also taken if there is room for it eight times over, and in any case after a minute. That delay doubles with each failure, up to an hour.
Judging by the copy's size alone lost on paper: the store's overhead is not known, and a guess that is too low fills the disk over and over.

**Cost.** A hopeless copy is tried again now and then, and each time takes the disk down to 32 MiB for a moment. With less than eightfold room, a holder waits out the delay.

**Test.** `TestACopyThatMetAFullDiskIsTriedAgain`, which failed before. The six seeds pass.

Seeds 5916 and 27826 of that sweep were the simulator's mistake. It did not know that [a lone holder that reboots waits for its standby](early-image-stops-body.md), and kept the two apart until outputs flowed. It now allows that wait, under the strict roll call only.
