# One line that did not fit kept a `file` from running for good

**Found by** an independent tester (a model), on the fixes.

**How it showed.** A line of 2 MB met 1 MiB of room. After `settle … drop`, or its expiry, the component was still refused, and no short line was written. On ext4, a host that ran as root never moved it.

**Cause.** [The probe for room](file-stays-on-full-disk.md) remembered the line for the life of the process. For root it counted blocks that ext4 reserves from root too.

**Fix.** It remembers the line for 15 s, and counts only the blocks that anyone may use.

**Cost.** If no host has room, the component is tried again that often, at a plan each time.

**Test.** `TestALineThatDidNotFitIsForgottenInAWhile`, which failed before. The case of ext4 was run only by the tester's script.
