# Paths that meet lost their order across restarts of every host

**Found by** an independent tester (a model), who compared random programs on five hosts under faults with the same programs on one calm host.

**How it showed.** An input fed a `gate` directly, and its `by` through two components whose hosts were away. The owner sent "disarm" and opened the door.
Every host restarted, the first of the two components ran, and every host restarted again. When the second ran, the alarm fired, and nothing was reported.

**Cause.** Values are ordered by the times of their origins, and [the clock](../time.md) corrects a time by the epoch in which it was saved. A time from before two outages moves by the first one's margin only.
Its copy, which a component had saved between them, had moved by that margin, and then moved by the second's too. So "disarm" seemed 0.6 s later than the door.
One outage and a later step of the clock do the same, since the step moves only what was saved after the outage.

## Options

| Design | Outcome |
|---|---|
| Add each outage's margin to the earlier ones | Argued, not built. It leaves the step, which is what a board without a clock makes after each power cut. |
| Move all times alike | Argued, not built. The step that shows how long an outage was must not move the timers from before it. |
| **An origin that outlasts an outage keeps its first epoch, and how far it has moved** | Kept, as `record.Carried`. Every copy is then corrected as the original is. |

The order goes by the first epoch, and [so does a value's own age](expiry-forgets-outage-behind-a-map.md). An age that stems from a later present, and the time that components see, are corrected as before and make no timer early.
An origin grows by a few bytes, and only if it is from before the last outage.

**What is left.** Copies that an earlier release saved after an outage lack the first epoch, so they can still lose their place at the next.

**Tests.** `TestPathsKeepTheirOrderThroughTwoOutages` on a real host, which failed before, and `TestACopyOfAnOriginKeepsItsPlaceThroughOutagesAndSteps`.

**Still open.** No fix has been tried for an earlier release's copies, and none has been shown to be impossible. `776ca872` already saves the first epoch, so only older builds leave any. Telling them by a time before the outage's end would also catch today's timers that fell due in it, and move those out of their place. That was only argued. `TestACopyThatAnEarlierReleaseSavedKeepsItsPlaceThroughTheNextOutage` is marked to fail.

**Closed.** What is left comes only from data that an earlier release wrote, so [the changelog](../../CHANGELOG.md#upgrading-to-version-6) has the step, and it is no longer listed as a bug. Its marked test was deleted; `3b4e5495` has it.
