# Which values are from before a deploy

## The problem

A deploy [waits for the values from before it](bugs/new-gate-arms-the-past.md), or asks. In a busy Body some value is always on its way, so it must tell those from later ones.
The leader did that by remembering for 3 s when it had first refused a program, and by comparing each connection's first value with that time. This left five faults.

| Fault | Cause |
|---|---|
| A new reader got, unasked, what the overdue timers of a block gave whose host had just died | Timers had no date, so they counted only if the plan showed their block as stopped. |
| A deploy behind a `request` that is never idle always asked | An answer enters later than it arose, so the count began afresh while any action waited. |
| A deploy went by the first try of another one, or of a dry run, and so took earlier values for later | The leader knew a deploy only by its program. |
| A slow link or a large program left no time for a second try, and the first always fails | The tries ended after 3 s, whatever they had shown. |
| By reading: an earlier value behind a later one on one connection was overlooked | A join takes values as they come, and only the first was looked at. |

## The design

The leader remembers nothing. Each try gives a *frontier* (`record.Frontier`), which the deploying host sends back with the next. For each stream it has the number of the last value that may stem from before the first try.
An inbox gets its number at once, with what the broker has queued for it. A block's streams get theirs when it has taken all up to the numbers of its inputs, and has no timer that was due at the first try.
An effect's answers get theirs when the actions up to its outbox's number are done. This is the marker of a distributed snapshot, moved on by the one member that sees all cursors.

A try that moves the frontier earns another, however late it is. That happens at most once for each stream, so the tries end. A new plan begins the frontier afresh, since unsaved steps may be made again.

It travels with the caller and in the reply, where a host of the release ignores what it does not know. So it needs no version, and is never stored.

| Other option (argued, not built) | Why not |
|---|---|
| Send only the first try's time | Answers, queued messages and the timers of a block that sees the present all get later times than their causes. |
| A time for each component | It needs the same stages, and still reads only the first value of each connection. |
| A record that marks the deploy's beginning | A dry run would write to the log, and a Body of version 6 could not use it. |

**Cost.** A busy path takes one try for each change of host on it, where it took two in all. A stuck deploy makes at least two tries.

These are the seconds that `bodyline deploy` took, dry run included, three times each. Three real hosts on one busy machine, with links of 20 ms, ran a `map`, a `delay` and a `map`, one on each.

| Edit | `78350ae1`, 100 values a second | Now, 100 | Now, 5 |
|---|---|---|---|
| The first `map` | 0.3 | 0.3 | 0.3 |
| The last `map` | 0.3 | 2.0 to 2.4 | 0.3 to 2.0 |
| A new output behind it | 0.3 | 2.0 to 2.4 | 0.3 |
| Both maps | 0.3 to 0.5 | Asks after 3, since a value is always [between them](bugs/edit-overtakes-waiting-values.md) | 0.3 to 2.1 |

**Tests.** `TestADeployWaitsOnlyForTheValuesFromBeforeItsFirstTry`, `TestADeployWaitsForTheTimersThatWereDueAtItsFirstTry` and `TestADeployPassesBehindARequestThatIsNeverIdle` failed on the old code, given its arguments.
The second replaces a test that required no question about the overdue timer of a block with a host. `TestADeployIsTriedAgainHoweverLongItsFirstTryTook` covers the fourth fault.
