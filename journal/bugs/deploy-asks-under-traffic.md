# On a busy Body a deploy asked about edits that upset nothing

**Found by** an independent tester (a model), on the fixes to deploys.

**How it showed.** In three ways, which all came with [the rule that lets the old program finish](deploy-joins-backlog.md).

| What happened | Cause | Fix |
|---|---|---|
| At 100 readings a second through a `delay` on one of two paths that meet, adding an unconnected input was refused 5 of 5 times. | Any insertion counted as moving a component, and some timer is always a little overdue. | The deploy waits only if an overdue timer moves to or past the position of a component whose timers the waiting values may stem from. Values from before the last deploy may have any position. |
| `--yes` was refused in 4 of 45 deploys under traffic. | It confirmed only the components that the preview listed. It also confirmed those beforehand, so the deploy did not wait for values that had come since. | The first try confirms only what the preview asked about. If that is refused, a second confirms every component. |
| After a confirmed deploy, a kept output waited for a Go kind's host that could not run it. | With the kind out of reach, the planner added it to the reader's needs, whatever the owner had said. | It looks in the record of the deploy that owes the value, and does not if the reader is named there. |

On three hosts at 100 values a second, eight deploys added or removed an input beside one or two delays. All were refused before, and none after.

**What lost.** To ignore timers that are only a little overdue would let them swap. Never to wait for a Go kind would drop a present value unasked, if its host is lost during the deploy.

**What failed.** Looking only at the last deploy's record: any later deploy made the reader wait again.

**Cost.** A confirmation is forgotten with its record, after 1,000 more in the history. `--yes` can wait 3 s twice. [Some edits still ask](deploy-asks-on-paths-that-never-empty.md).

**Tests.** `TestAnUnrelatedEditDoesNotAskAboutATimerThatPassesNoOther`, `TestYesCoversValuesThatComeAfterThePreview`, `TestYesStillLetsTheOldProgramFinish` and
`TestAConfirmedDeployLeavesNoReaderWaitingForAGoKindsHost`, which fail without the fixes. `TestATimerDoesNotPassAnotherInTwoDeploys` guards the other side.
