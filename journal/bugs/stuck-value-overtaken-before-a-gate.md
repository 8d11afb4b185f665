# An alarm fired although it had been disarmed twice

**Found by** the developers (models), while checking [a shorter wait at meetings](other-sources-wait-at-a-meeting.md) on random programs of two sources.

**How it showed.** A variable `armed` reads a keypad and a phone, and is a gate's `by`. The keypad's "disarm" is stuck on a host that is away, so a door that opens waits at the gate, as it should. Then the phone disarms too.
When the host returned, the alarm fired, and nothing was reported. Two doors that are merged in front of the gate went wrong in the same way.

**Cause.** [Other sources may pass a stuck value](disarmed-alarm-fires.md), except at a gate or a combine. But a connection keeps its order, so one that passes it in front of the gate stays ahead for good.
The gate then saw the phone's later value first, and took the door for the earliest. The property test of order had only one source.

**The first fix.** All sources also keep their order at a component whose values go only to gates, combines and the like (`stall/funnels.go`).
Of 2,000 random programs with five sources in front of a gate, outages changed what it passed in 892, and now in none.

At first that left out timers, and so an alarm's entry delay. With a `delay` or `debounce` on some paths, 65 of 1,000 programs were still wrong. Those timers now wait too, and none is.
Where timers must go on, as in a full Body or for an input without a host, the other sources are not held in front of them, or a watchdog would fire.
With two waits on one path, 196 of 1,000 still differed. Those were not traced, and are taken for [a late timer that starts another wait](timers-swap-when-due-together.md).

It also left out a join with any other reader, such as a lamp that shows `armed`, which is the ordinary home. So a variable whose values can reach a `by`, a combine's field or a block now keeps order whatever else reads it.
The variable then also ends on the right value. In front of a gate's `from`, a reader that leads to no output or effect, such as a history, no longer counts.

**What failed.** In `fefd5b19` that held for every join, and not only a variable. A tester (a model) showed that a screen's `combine` of the last alert then kept smoke from its siren while a photo was stuck.

**Cost.** The other sources wait there until the host returns, as they already did if the gate read them directly. So does that lamp. `status` lists the wait.

## A join with other readers

That left sources which are joined both for a gate and for an output or effect. They still passed a stuck one, and the gate only reported it, and not after a pause, a short outage or a timer.
A review of the tests (by a model) found that the promise now excused this, and that the random test took a report in place of the right answer.

A stricter random test then showed a wider hole. A gate took values under a second old as they came. So a door passed a "disarm" that was on a host which had died but had not yet been missed, or that was merely fed a moment later. That took no join at all.

| Outage, in programs without timers | Wrong of 100, before | Wrong of 400, after |
|---|---|---|
| A host stands still, and no plan says so | 85 | 0 |
| Components have no host | 15 | 0 |
| Components are paused | 13 to 19 | 0 |

**Fix.** Every join on the way to a component that compares keeps all its sources in order, whoever else reads it (`shape.Judged`). It makes sure of that for each value, however new, by asking the leader. The report is gone.

For the siren, the compiler repeats a join that has no state, as `NAME.twin`, and connects to it the readers that lead to no gate. The log needs no new kind of record, only a flag in programs of version 5.

- The twin serves the siren and not the gate, so that adding an output never rewires a gate, which would forget its `by`.
- Both have one position among the readers of their sources, so no tie between paths changes. `bodyline test` runs no twins.
- A deploy takes the two for one connection. Without that, a new twin gave a `variable` behind it the present value of the wrong source.

| Other design | Why not (argued, not built) |
|---|---|
| The gate reads the one stream out of order | Its cursor needs holes, and it must search a backlog of any length for the oldest value. Behind a `fold` it would end on a stale total. |
| Twins for components with state too | The two states would differ for good after one outage, and a deploy would have to copy state of any size. |

**Cost.** A gate, a combine or a block that reads variables asks the leader before each batch, which is a round trip on another host. A slow source holds up the others there. A twin doubles the join's work.
A siren waits with the gate if they share a component that has state or reads the time, or if the program was deployed before version 5. It used to go on, at the price of a wrong answer.

Timers still go on in a full Body whose pause will not end, and a `watchdog` for an input without a host. The joins in front of those do not wait, unless they [also lead to a gate by another way](watchdog-beside-a-gate.md).

**Tests.** `TestOutagesChangeNothingThatAGateOfManySourcesPasses`, which [one test](../one-test.md) has since replaced, demanded the answer of a run without outages, and no report. It failed before, as did `TestAGateJudgesInTurnValuesThatAlsoGoElsewhere`, `TestAGateWaitsForAHostThatHasNotYetBeenMissed` and `TestAGateWaitsForAnEarlierValueThatIsFedLater`.
`runner/twins_test.go` has the deploys. `TestAnAlarmThatWasDisarmedTwiceStaysSilentWhenAHostReturns` and `TestAChimeGoesOnWhileTheAlarmOfTheSameDoorsWaits` run on real hosts.

**Still open.** One state can take two values in only one order, so either the siren waits or the gate is given results in the wrong order. `TestASirenDoesNotWaitWithAGateThatSharesAState` is marked to fail.
