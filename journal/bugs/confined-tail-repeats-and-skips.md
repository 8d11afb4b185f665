# Restarting a confined `tail -F` repeated readings and skipped others

**Found by** an independent tester (a model), on the fixes.

**How it showed.** A later Body's sensor followed two logs that lay directly in the home folder. Each rotation of one made 30 of 90 readings of the other enter twice,
and of bursts just after a rotation, 62 of 180 were missed. `losses` listed only a possible loss. In a subfolder all were exact.

**Cause.** Landlock grants such files one by one, so [the command is started again](sensor-command-not-confined.md) when one is replaced, and `tail` begins with the last ten lines.

**What was weighed.**

| Option | Why not |
|---|---|
| Grant reading in the folder | A right holds for all that is below, and the host's secrets are. |
| Do not start it again | It gives nothing more of that log, in silence. |
| Have the host open such files, through seccomp's notifications | It was built and taken out. A signal made any `open` fail with `EINTR`, and a tester's Perl sensor saved 88 wrong sums of 146. |
| Leave sensors unconfined | A tenant reads every Body's secrets, which is worse. |

**Fix.** A confined command gets [a list of whole folders](guest-command-reaches-out.md), and no longer everything but the host's. New files in them need no new start.
A folder that holds the host's own cannot be on that list, so such a command is refused, with the reason.

**Test.** `TestAConfinedTailOfTwoLogsRepeatsNothingWhenOneIsRotated`, and `TestACommandThatCannotBeConfinedWaitsForTheOperator` for the refusal.
