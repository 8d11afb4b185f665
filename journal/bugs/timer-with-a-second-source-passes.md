# In a full Body, a timer with a second source passed its cancel

**Found by** an independent tester (a model), who tried to break [the fix for one source](timer-passes-its-cancel.md).

**How it showed.** 100 values were saved together, and a `map` that enlarged them was paused for an unread output. A `debounce` behind it also read an idle input. It gave `23 100` in place of `100`, with nothing in `errors`.

**Cause.** `holdTimers` let a block's timers go on if it had other sources to serve and led to no comparison.

**Fix.** From language 7, such a block and every join in front of it is *guarded* (`shape.Guarded`). While a component in front is paused, its timers and all its sources wait for the paused values, as they do before a gate.
After the pause, each such join takes the backlog in order before it lets a fresh value by, which would otherwise push the timer. A join that says `if_stuck = "pass"` is not guarded, nor is anything that leads to timers only through it.
A program now notes which custom kinds and scripts have no timers, so that nothing waits for their sake.

A `delay` whose timers would go ahead, since its paths meet, no longer does so toward a guarded join. Its value passed the waiting source there, and pushed the timer that this would have cancelled. We saw that by reading, and `TestADelayPushesNoTimerPastAnotherSourceThatWaitsForAPause` then failed.

Nor may a value be passed merely because it waits for a sibling in front of a `"pass"` join, if its own path has none. Two seeds of the new story showed that, and `TestAValueThatWaitsForOneThatMayBePassedIsNotPassedOnItsWayToTimers` failed before.

**Cost.** In a full Body, smoke waits behind paused photos if both lead to one `debounce`, `held`, `watchdog` or the like, and so does a siren that reads the same `merge`. `status` names the wait. A `merge` of its own or `"pass"` frees the siren.
`BenchmarkInput` with 60 Bodies showed no change beyond the noise of a busy machine, in three runs each in turn (`mixed`: 8.9 to 13.5 µs before, and 8.8 to 12.5 after).
While the photos only lack a host, the smoke and the timers go on as before, since a laptop sleeps every night and the manual says so.

| Option (argued, not built) | Why not |
|---|---|
| Only the timers wait, until a later value pushes them | That mends the idle source alone. With a busy one, a keyed timer still passes its cancel. |
| Each timer records which source set it | The smoke must then pass the photo's timer. Without a key it would cancel that, and whether it should depends on the stuck photo. |
| Treat such a block as one that compares, at all times | It would give twins to ordinary programs, cost each value a question to the leader, and stop every such block while any of its sources sleeps. |
| Guard only a join that has no other reader | The wrong answer stays wherever it has one. |

**A wrong guess.** We thought that a full Body refuses the other sources too, so that the timers need only wait while it does. It refuses a branch that feeds no large backlog only from a quarter past its limit, and pauses begin at an eighth. In two of four loads the Body stopped between the two.

**Tests.** `TestATimerWithASecondSourceWaitsInALastingPause`, `TestAFreshValuePushesNoTimerPastTheBacklogOfAPause` and `TestPausesChangeNothingThatADebounceOfManySourcesGives` failed before.
The judge of order no longer lets such a timer pass a pause, nor a value pass one on its way to timers. The usual programs did not show the bug in 2,000 seeds, so the story `paused-source` draws its shape every time.
