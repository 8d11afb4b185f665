# Some edits ask every time on paths that never empty (open)

**Found by** the developers (models), while fixing [deploys that asked needlessly](deploy-asks-under-traffic.md).

**How it shows.** On three hosts, 100 values a second went through a `delay` on one of two paths that meet. A deploy that gave a gate behind that meeting another `by` waited 3 s and asked.
So did one that joined two paths behind it. One that edited the way to a kept `by` did not.

The refusal changes nothing. An owner who confirms gets what [the manual](../../docs/editing.md#values-that-only-the-old-program-can-finish) says, for the values that wait just then.

**Cause.** A timer fires 50 ms late, and later values wait for it at the meeting. From about 20 timers a second, some value always waits, and [the deploy](deploy-joins-backlog.md) looks for a moment when none does.

**Fix.** None. The leader would have to hold back every input and source of those paths until they empty, and a `delay` still fires for as long as its `for`. That was not built, since it changes the path of every send.

**Test.** `TestAGateCanBeRewiredOnPathsThatNeverEmpty` is marked as expected to fail.
