# In a full Body, a timer with a second source passes its cancel (open)

**Found by** an independent tester (a model), who tried to break [the fix for one source](timer-passes-its-cancel.md).

**How it shows.** 100 values were saved together, and a `map` that enlarged them was paused for an unread output. A `debounce` behind it also read an idle input. It gave `23 100` in place of `100`, with nothing in `errors`.

**Cause.** `holdTimers` lets a block's timers go on if it has other sources to serve and leads to no comparison, as [the rules of order](../../docs/order.md#while-a-component-does-not-run) say.

**A wrong guess.** We thought that a full Body refuses those other sources too, so that the timers need only wait while it does. It refuses a branch that feeds no large backlog only from a quarter past its limit, and pauses begin at an eighth.
We ran four loads on the core, at a limit of 1 MiB. In two of them, one being the tester's, the Body stopped at about 1.27 MB and the idle input was not refused. That fix would have missed the very case, so it was not built.

**Why it is still open.** The second source is being served, and the block cannot tell the timers that its values have set from those of the stuck one.

| Option (argued, not built) | Why not |
|---|---|
| In a pause, all sources wait at such a block | Smoke would wait behind photos that nobody reads. With a `merge` in front, so would all that reads that. |
| Only the timers wait, until a later value pushes them | The smoke's own timer would wait too. And where the second source's paths meet again, its later value would either pass that timer or wait for it. |
| Each timer records which source set it | It is the right answer, but behind a `merge` a value does not know its source, and the leader knows only a block's first timer. |

The first option is what `if_stuck = "wait"` asks for. With that on the `debounce`, all four loads gave one value, as with room.

**Test.** `TestATimerWithASecondIdleSourceWaitsInALastingPause` is marked as expected to fail.
