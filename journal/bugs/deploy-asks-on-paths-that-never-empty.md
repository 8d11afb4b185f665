# Some edits ask every time on paths that never empty (open for clocks)

**Found by** the developers (models), while fixing [deploys that asked needlessly](deploy-asks-under-traffic.md).

**How it shows.** On three hosts, 100 values a second went through a `delay` on one of two paths that meet. A deploy that gave a gate behind that meeting another `by` waited 3 s and asked.
So did one that joined two paths behind it. One that edited the way to a kept `by` did not.

The refusal changes nothing. An owner who confirms gets what [the manual](../../docs/editing.md#values-that-only-the-old-program-can-finish) says, for the values that wait just then.

**Cause.** A timer fires 50 ms late, and later values wait for it at the meeting. From about 20 timers a second, some value always waits, and [the deploy](deploy-joins-backlog.md) looks for a moment when none does.

**Fix.** Once a deploy or its dry run has waited for half a second, the leader holds back the inputs of those paths (`limits.Lull`). Sends wait at the entrance, and the broker queues its messages.
The lull ends as soon as a check finds the paths empty, or after a second. It does not begin if a component on them has no host, and it spares an input that the deploy changes.

We had thought that this could not work, since a `delay` goes on firing for as long as its `for`. But what it emits waits for nothing, so the paths are empty between two timers.

**Cost.** On such paths, a deploy delays values for up to a second, as a slow network would, and so does the dry run before it. A lull that did not help is not repeated for 3 s.

**What stays.** A clock is not held back, so an `interval` of under 50 ms that feeds such paths still makes the deploy ask.

**Tests.** `TestAGateIsRewiredOnPathsThatNeverEmpty` runs on a real host, where a sender's case failed before. `TestAGateCanBeRewiredOnPathsThatAClockKeepsFull` is marked as expected to fail.
