# A present value went before a timer that was due before the deploy

**Found by** an independent tester (a model), with a record of requests.

**How it showed.** A `debounce` or `sequence` had no host while its wait ran out. A deploy then gave it a second source. That source's present value replaced the value whose wait was over, and so that one never came out.

**Cause.** A kept component let older values go before its present ones, but not older timers. The leader's briefing had the same gap: where only a timer was overdue, at the component or further up, it said that nothing was waiting.

**Fix.** Timers that were due before the deploy count in both places (`olderTimerIsNext` and `findBehind`).

**Cost.** One more test of a flag when a timer is chosen. Nothing new is stored or sent.

**Tests.** `TestAPresentValueFollowsOlderValuesAndTimersAtAnyKind` and `TestAPresentValueFollowsAnOverdueTimerThoughNoValueWaits`, which failed before.
