# A block that read a variable could silence the watchdog behind it

**Found by** an independent tester (a model), on the fixes to order and edits. `776ca872` has it too.

**How it showed.** An input fed a watchdog through a `filter` that read a variable. The input's only host died with one saved reading still to take. After three times its wait the watchdog had not fired, and `status` said that it waited for that reading.

**Cause.** A watchdog is spared the wait for an input without a host. But a block that reads variables holds all its sources for what is stuck, and then passed that on as a wait of its own.
That is right where live readings are held there, or the watchdog would report them missing.

**Fix.** If that input is the block's only source, nothing but settings can be held there, and the watchdog stays spared. The same holds for a `gate`.

**What lost,** by reading. To hold nothing in front of a watchdog would let a new value of the variable pass the stuck reading, which would then be judged by it.
For the same reason, a watchdog behind such a block with several sources still waits.

**Cost.** None.

**Tests.** `TestAWatchdogBehindAFilterReportsASourceThatDoesNotRun`, which failed before. `TestAWatchdogDoesNotMissReadingsThatWaitForAVariable` guards the other side.
