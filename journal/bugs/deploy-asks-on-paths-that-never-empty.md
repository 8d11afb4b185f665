# Some edits ask every time on paths that never empty (open)

**Found by** the developers (models), while fixing [deploys that asked needlessly](deploy-asks-under-traffic.md).

**How it shows.** On three hosts, 100 values a second went through a `delay` on one of two paths that meet. A deploy that gave a gate behind that meeting another `by` waited 3 s and asked.
So did one that joined two paths behind it. One that edited the way to a kept `by` did not.

The refusal changes nothing. An owner who confirms gets what [the manual](../../docs/editing.md#values-that-only-the-old-program-can-finish) says, for the values that wait just then.

**Cause.** A timer fires 50 ms late, and later values wait for it at the meeting. From about 20 timers a second, some value always waits, and [the deploy](deploy-joins-backlog.md) looks for a moment when none does.

**A fix that failed** is whole in `47465959`. Once a deploy had waited for half a second, the leader held back the inputs of those paths for up to a second. That emptied them, and the deploy passed on a real host, from a sender and from the broker.

But it gave wrong answers, as an independent tester (a model) showed. The broker acknowledged messages and queued those of some inputs, while others flowed. So one panel's "disarm" and "door" changed places, and the alarm fired in 4 of 4 refused deploys.
We had taken the hold for a slow network, which never reorders what was sent after an acknowledgement. It was taken out, since a question at a deploy is the smaller harm.

Another attempt would have to hold every input, and every acknowledgement of the broker. An `interval` would still keep its paths full.

**Test.** `TestAGateCanBeRewiredOnPathsThatNeverEmpty` is marked as expected to fail.

## An effect that is always busy

An independent tester (a model) found the same cost in [the question about waiting actions](waiting-action-mixes-programs.md), which came with `6c14dc78`.
If a healthy effect reads a variable and always has an action under way, the deploy finds no moment when none waits. So it asks about every edit of the effect's expressions, until the traffic pauses.
If the owner confirms, the actions that wait just then keep what the old expressions gave.

That question has gone, since [an action is now final](waiting-action-mixes-programs.md#final-actions). `TestABusyEffectThatReadsAVariableCanBeEdited` failed before.
