# A block that reads a variable can silence the watchdog behind it

**Found by** an independent tester (a model), on the fixes to order and edits. It is still open, and `776ca872` has it too.

**How it shows.** An input fed a watchdog through a `filter` that read a variable. The input's only host died with one saved reading still to take. After three times its wait the watchdog had not fired, and `status` said that it waited for that reading.

**Cause,** from reading. A watchdog is spared the wait for an input without a host. But `findFunnels` makes a block that reads variables keep its sources in order whatever follows it, and `passOn` then overwrites the mark that spares the watchdog.

**No fix has been tried.**

**Test.** `TestAWatchdogBehindAFilterReportsASourceThatDoesNotRun/variable` is marked to fail.
