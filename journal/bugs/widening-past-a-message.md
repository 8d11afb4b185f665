# A waiting value that widening took past 32 MiB was missed

**Found by** a developer (a model), while fixing [a blocked output](widening-blocks-output.md).

**How it showed.** A list of 450,000 records waited while a deploy added 80 optional fields to them. A client got `missed` for it, and a component put a
failure without the value in `errors`.

**Cause.** Values are widened as they are read, and no message carries the result. Reading cannot write the old form to `errors`.

**Fix.** The leader refuses such a deploy. It cannot read the backlog for that, so it bounds the growth from the two types and the largest value that
may wait: saved, in doubt, or in the log ahead of the deploy.

**What failed.** The first bound went by the saved backlog alone, so a value that came within a commit before the deploy escaped, as did one in doubt.

**Cost.** Some safe deploys are refused until the values have been read: those that add about 64 bytes to each item of a list with half a megabyte waiting,
or 32 with a value of a megabyte. A dry run does not show it. The leader notes each unsaved chunk of over 4 KiB.

**Test.** `TestADeployThatMightWidenAValuePastAMessageIsRefused` has the bound. `TestAWaitingValueThatWidensPastAMessageIsKept` has an unsaved value, and failed before.
