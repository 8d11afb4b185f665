# A disarmed alarm fired while one host was away

**Found by** an independent tester (a model), on real hosts.

**How it showed.** One input fed a `gate` directly, and its `by` through a `map` whose host had stopped. The owner sent "disarm" and opened the door. The alarm fired, and nothing was reported.
The same happened when the `map` was paused, when the keypad and the door were two inputs, and to a `held` whose timer the stuck value would have cancelled.

**Cause.** [Order](../order.md) left out, on purpose, all that waited for a component that did not run. The fear was that one sleeping laptop would stop the house.

## Options

| Design | Outcome |
|---|---|
| Treat a stopped component as a slow one | Argued, not built. A `notify` from `[smoke, photos]` would hold the smoke alarm behind one photo. A sensor that died with a reading in its inbox would silence its own watchdog. |
| Wait only where paths from one source meet | Argued, not built. It leaves the alarm with two inputs, and the timer. |
| **The leader works out what depends on each stuck value, and only that waits** | Kept, in `core/stall`. [The manual](../../docs/order.md#while-a-component-does-not-run) has the rules. |

Each answer to a unit's question now says how far each of its inlets, and its timers, may go. An inlet that gets that far is *parked*: it leaves the unit's choices, so other sources pass it, and it counts as stuck for what follows.
Nothing polls meanwhile, since a wait can end only with a new plan or a change in what is paused.

The leader uses the same function three more times:

- It reports the `waiting` trouble.
- It exempts parked connections from flow control, which would otherwise refuse sends and blame the gate's host for being slow.
- It [breaks circles](full-body-deadlocks.md) in which a paused component and a backlog wait for each other.

## What failed

- **Letting a `delay` fire past stuck values,** so that a valve would still shut. Two of 1,200 random programs then disagreed with `bodyline test`, because its values overtook parked timers further on. It also gained little: where "open" and "shut" meet, "shut" must wait anyway.
- **Asking again and again while something is paused.** The runners never came to rest. The leader now repeats its list when a paused component turns out to have taken another step.
- **Trusting the host for its own components.** A value that was still on its way when the leader answered could be parked afterwards, and the answer did not allow for that. While there are waits, the leader now counts all that is upstream.

## Cost

With every component running, each answer and each review of flow control looks once through the plan's placements. While one is stopped, the gates and meetings after it ask the leader before each batch. Neither was timed.
What waits takes room on disk, within the Body's limit.

**Tests.** `TestRunsGiveWhatTheTestCommandDoes` now also draws plans that leave components out, and pauses. Those in `runner/stalls_test.go` show each rule.
`TestABacklogThatWaitsForAPausedComponentIsWorkedOff` has the full Body, and `TestADisarmedAlarmStaysSilentWhileTheDisarmingHasNoHost` a real host.
