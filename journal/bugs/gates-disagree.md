# With no fault, a gate judged values out of the order of their saving

**Found by** an independent tester (a model), with a record of requests.

**How it showed.** In two ways.

1. A door fed two gates on two hosts, one open while armed and one while not. Of 200 door events that were sent together with a change of `armed`, 65 passed both gates and 68 neither.
2. One MQTT connection published "disarm" and then "door", to inputs on different hosts. One door in 1,500 raised the alarm.

**Cause.** Values of different sources are ordered only by their times, and all records of a log entry have the time at which it began. So in the first case the two were tied, and each gate took the one that came first.
In the second, the leader had told the gate that all had entered up to the present, while its entry was still open. Both messages then joined that entry with an earlier time, so the gate saw no reason to ask again. That had been [mended](join-and-bypass-swap.md#a-swap-under-load) only for a bypassed join.
The runner's tests let a millisecond pass between any two sends, and so missed both.

**Fix.** In front of a gate or the like, each change of inbox within an entry now takes a nanosecond (`judge/turns.go`), as it already did among the broker's own inputs. So the times give the order of the records.
That changes what a record does, so it holds only in a program of version 5. And in any program with such a component, the first value after an answer starts a new entry.

| Other design | Why not (argued, not built) |
|---|---|
| Wait for all values of one time, and take them by the position of their connection | Two components can list the same sources in different orders. |
| An entry for each change of inbox | Two busy senders would make an entry for each batch. |
| Full origins, with a source, in front of every gate | Those components would leave their chains, which has made others nearly three times slower. |

**Cost.** Under load, a program with a gate, a combine or a block that reads variables can make one more commit for each question. Sends that alternate between its inputs no longer share a run of origins. Neither has been timed.

**Tests.** `TestGatesTakeTheValuesOfOneEntryInTheOrderOfItsRecords` and `TestNothingEntersAtATimeThatAGateWasToldIsOver` failed before. On real hosts, no event of the 200 or the 1,500 was then misjudged.

## Ticks on two hosts

Another independent tester (a model) saw two gates disagree when `from` and `by` stem from `interval`s on two hosts: for 2 to 14 of 303 values on home links, and for 74 at 40 ms. With both clocks on one host, none did.

**Cause.** The leader tells a gate of the timers on other hosts. Of those on its own host, it counted only the ones that were due by that host's clock. A value from a host whose clock was ahead so went before a local tick that belonged first.

**Fix.** A gate now takes nothing from after the place of the next local timer in front of it, whether or not that is due yet.

| Tried on the way | Misjudged, of 300 in each run |
|---|---|
| Nothing | 1 and 2 |
| Count the timers that are due by the time of the first waiting value | 1 and 1 |
| Bound all values by the time at which the next timer is due | 0, 3, 0 and 1. An `interval` has its place a margin before that. |
| Bound them by its place | None in six runs |

**Cost.** Such a value waits for the local tick, which is at most the margin between the two clocks.

**Test.** `TestGatesAgreeOnTheTicksOfHostsWhoseClocksDiffer` failed before, and with the third row too.

## Ticks of the same time

An independent tester (a model), on that fix, put a `delay` with a `spacing` of 9 ms on the way to `by`, on three hosts. Then 3 to 5% of the values passed both gates or neither.
The tester's program was not kept. We got the same rate on real hosts with bad Wi-Fi, from two `interval`s of one length on one host: 19 of 390 values, and 13 of 370.

**Cause.** Such clocks tick in the same nanosecond, and a spaced `delay` leaves a value its time if its host's clock is behind. Values of different sources carried only their times, so each gate took the one that it happened to have.
The `delay` was not needed for a wrong answer. A gate that had both values took `from` first, where `bodyline test` goes by the positions of the clocks. So a `schedule` at the start of a `during` was blocked even on one host.

**Fix.** Origins are kept whole on the way to a gate or the like that a timer's values can reach, as on the way to a meeting. They then name the timer's component. This needs a deploy at version 5.
The tester had suspected that a spaced timer fires without asking what is on its way. It does, but what it emits then is never earlier than a gate was told.

Two more causes showed on the way.

- The timer of a `schedule` or `during` had its place a margin before its date, and each host has its own margin. So two of one minute went by their hosts. A date now has its own time as its place, and fires once that has surely come.
- The leader knew nothing of a new clock until its first step came, and let other hosts' gates go on meanwhile. It now holds them until then.

**Cost.** In front of such a gate, values take more room in the log, and those that stem from timers leave their chains. That has not been timed. A `schedule` on another host than the leader runs up to a round trip later.

**Tests.** These failed before: `TestGatesAgreeOnTicksOfTheSameTime`, `TestAGateTakesTicksOfTheSameTimeByThePositionsOfTheirClocks`, `TestAPeriodBeginsBeforeAScheduleOfTheSameMinuteOnAnyHost` and `TestAGateWaitsForAClockWhoseBeginningHasYetToBeSaved`.
On real hosts, none of 1,922 values was then misjudged, and the `schedule` passed in six placements of six, where it had passed in none.

**Still open.** Another independent tester (a model) showed that a `script` which emits 700,000 numbers in one call now fails in front of a gate, since each whole origin counts 32 bytes toward the call's 24 MiB.
The fix stays, since that failure is reported and the wrong order was not. `TestAScriptEmitsAsManyValuesInFrontOfAGateAsElsewhere` is marked to fail.

To leave origins out of the call's limit was considered, and not built. Each emitted value has a branch of its own, so the step really holds an origin for each: by reading, about 20 bytes, and more with a long path.
Without that count, a step could pass the 64 MiB of a message, and a reported failure would become a component that never goes on. A fix needs runs of origins that step through branches, which is a new stored form.
