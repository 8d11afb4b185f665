# A new gate judged earlier values by a later `by`

**Found by** an independent tester (a model), who compared Bodies in which values waited with ones in which none did.

**How it showed.** A door opened twice while the alarm was off, and both values waited at a `map` whose host slept. The alarm was armed, and a deploy added a gate behind the map. The gate passed both openings. Nothing asked.

**Cause.** A new connection starts at the end of its stream, so values that are still in front of that stream come to it as new. The gate's `by` is filled first, with today's value. The deploy asked only about a `by` that was rewired.

**Fix.** The deploy waits for such values, and otherwise asks, if a new connection brings them to a block that also has a `by`, a field or a variable from the running program (`preview.misjudging`). That holds through new blocks, and for a kept gate with a new source.

| Other option (argued, not built) | Why not |
|---|---|
| A new connection skips what stems from before the deploy | It is the right answer, but each new reader would need a stored place in time, and a present value that is worked out only once the backlog has passed. |
| Ask about every new reader of a block that is behind | Nearly every edit of a Body with a sleeping host would ask. |

**Cost.** The question comes even if the `by` has not changed since the values were saved. It comes every time on [paths that never empty](deploy-asks-on-paths-that-never-empty.md).

**Test.** `TestADeployAsksBeforeANewConnectionBringsEarlierValuesToALaterSetting` failed before.

## Any new reader

That fix left every other new reader. A new `fold` behind a sleeping `map` added up values from before its deploy, and a new effect acted on them, with no question.

**Fix.** The deploy now waits, and otherwise asks, wherever a new connection brings such values to something that keeps, shows or acts on them (`preview.inheriting`, which replaces `misjudging`). It names the first such block.
Overdue timers and messages that the broker has queued count as waiting values. A `by` that is only filled does not ask, and nor does a connection that merely changes its type or moves to a twin.

So we took the option that had lost above. "Nearly every edit" was too dark: only an edit that adds a connection behind the very values that wait asks.

| Other option (argued, not built) | Why not |
|---|---|
| Skip those values on the new connection | A `filter` that is put between two blocks makes a new connection too, and the waiting values would be lost to what follows it. A variable's update must not be skipped either. |
| Ask only for state and effects | An output's reader acts on what it gets. |
| Ask only about values from before the request began | Paths that never empty would pass, but two new readers could then disagree on when the deploy was. |

**What we first missed.** On a real host the timer's case did not ask. The check went by the time of the last record, and a Body whose only timer has no host writes none. It now has the leader's present time, which also serves the older check for overdue timers at a join.

**Cost.** During an outage more deploys ask, and on [paths that never empty](deploy-asks-on-paths-that-never-empty.md) one that added a reader always did, until the next fix. An owner who confirms gets the old behaviour.
Seven tests of twins and keys had expected no question for a new gate, panel or sum that got waiting values. They now expect it for that block, and still none for the kept ones.

**Tests.** `TestANewReaderGetsNoValueFromBeforeItsDeploy` was marked to fail. `TestADeployAsksBeforeANewReaderGetsWhatWasDueEarlier` failed without the present time. `TestADeployDoesNotAskAboutWaitingValuesThatReachNothingNew` guards the other side.

## A healthy Body asked, and a request did not

An independent tester (a model) found two faults in that fix.

**Busy timers.** On three healthy hosts with links of 20 ms and 100 values a second, a deploy that only added an output behind a `delay`, `window`, keyed `debounce` or fast `interval` waited 3 s and was refused, in 10 of 10 tries. `78350ae1` never asks.
Word that a timer has fired takes time to reach the leader, so by its present time some timer of a busy block is always overdue.

An overdue timer now counts only if its block has no host, is paused, or may wait for a block that is (`preview.mayBeStopped`).

| Other option (argued, not built) | Why not |
|---|---|
| Count only the timers that were due when the deploy's first try began | The first try would always fail, and a large program or a slow link leaves no time for a second. |
| Allow a timer to be a little late | It is a grace period, which some link exceeds. |

**Cost.** Nothing asks about the overdue timers of a block that the leader takes to be running: its host has just died or returned, or lacks the memory to go on. A new reader then gets what they give, as in `78350ae1`.

**Busy connections.** That mended only the `interval`, and 6 of the 10 tries still asked. We had blamed the timers alone, but between two hosts some value is always on its way too.
So we took another option that had lost above. The leader remembers when it first refused a program (`preview.Tries`), and for the 3 s of that deploy counts only values that had entered by then. A later one is as much from after the deploy as from before it.
Answers to waiting actions, queued messages and a stopped block's timers enter later than they arose, so the count begins afresh while any of them is in front of a new connection. All 10 tries then passed, in each of two runs, in at most 1.7 s.

The first try still fails, so a link or a program that leaves no time for a second still asks. The leader knows a deploy only by its program, so one that is repeated within 3 s of another's first try goes by that one's time. To send the time with the request would be exact, but needs a new field, which a Body of version 6 cannot use.

**Made requests.** Three values waited as the actions of a `request` whose server answered 429. A new `fold` behind it counted them, with no question, since we had looked only at connections and inboxes. Actions that wait or are in doubt now count too.
The log does not tell an action that is turned away from one that is under way, so a `request` that is never idle is one of the [paths that never empty](deploy-asks-on-paths-that-never-empty.md).

**Tests.** `TestADeployAsksBeforeANewReaderGetsTheAnswersToEarlierRequests` failed before. `TestADeployCountsLaterValuesIfAnEarlierRequestWasUnanswered` guards the answers.

## The four edges

That left overdue timers behind a host that had just died, a first try that used up the time, one deploy dated by another, and a `request` that is never idle. [A frontier](../deploy-frontier.md) has replaced both the leader's memory and `mayBeStopped`, and ends all four.
