# Rare swaps that the test of order found

**Found by** [the simulator's test of order](../one-test.md). A seed replays only on its commit, with `bodylab sim --story order --seeds N --trace`.
Each cause was read from such a trace, and has a test in `runner/ahead_test.go` that failed before. The seeds pass with the fixes, which shows little, since those change each run.

| Commit | Seed | Cause | Fix |
|---|---|---|---|
| `78752a64` | 405457 | A spaced `delay`'s timer waited for nothing. A join took its value ahead of an earlier one that was in flight, which then fell behind it on that path. | From language 6, such a timer waits as others do if its values' paths meet, or are compared. |
| `78752a64` | 400018 | It also passed an earlier timer in front of it. The broker takes all on an output's own way to be in order. | The same. |
| `78752a64` | 401377 | A paused component went on before its host heard of the pause. A join was still parked for it, but the leader saw nothing stuck, and so left the join's values out of the bound for a meeting on the same host. | Behind any stopped component, the bound covers the values on the asker's own host too. |
| `879166b5` | 507316 | [A path fell behind a timer](path-falls-behind-a-timer.md), and the judge did not recognise that. | See there. |
| `879166b5` | 509883 | A join had taken part of a turn when a loop's `delay` returned with an older value. That went behind the turn, and pushed the rest of the turn behind it. An `interval` did the same, also at a join that said `"wait"`. | From language 6, a strict join finishes its turn before it takes such a value. |

For the last, we considered having the join wait for the clock. An absent `interval` would then have stopped every gate that a path goes round.
The judge now judges the rest of a turn at such a join by what was stopped as the turn began, as rule 1 requires.

**Cost.** A spaced `delay` whose paths meet asks the leader about each timer, and waits for what is stuck in front of it. That has not been timed.

## After those fixes

The seeds 800001 to 810000 at `183578d3` had 7 failures. An independent reviewer (a model) played 910001 to 916000 at `1988dd8a`, and had 11. We traced the seven below. Ten others passed once those were mended, and 911895 once a value that went ahead [got its own place again](path-falls-behind-a-timer.md).

| Seeds | Cause |
|---|---|
| 805205 | [A timer between two outages](timer-between-two-outages.md), which is partly fixed. |
| 911968 | A timer did not wait for a paused `interval`. [That is open](path-falls-behind-a-timer.md#clocks-and-devices). |
| 805133 | The judge missed that a timer shared the place of a value that was ahead. |
| 806324 | The judge held a timer that a value had only pushed ahead to the order of those that went ahead by themselves. |
| 804434 | The judge compared two times in the broker by a clock that lacked a later step back. |
| 803415, 913083 | A join that says `"pass"` had let others pass the value, which the judge did not follow as far as the broker. |

## A hundred thousand more seeds

Three seeds were left open. 1000886 still failed on `a80018b5` without `fa260be3`, and was the judge's mistake. 1200343 and 1201495 passed on each of three builds that we made from that description, so we never traced them.
We [played new seeds](../one-test.md#runs-of-10000-new-seeds) instead, and traced every failure. The judge prints the place that a case gives, so we also printed the runner's own origins, choices and answers. That showed most causes at once.

Each of the first twelve has a test that failed before, in `runner/places_test.go`, `late_tick_test.go`, `start_values_test.go` or `ahead_test.go`. The first ten apply from language 6.

| Seeds | Cause | Fix |
|---|---|---|
| 3005405 | Nothing waited for the start value of a variable without a host. Another start value went first, and hid its shorter paths. | It is stuck like any value, if its paths meet. |
| By reading | A join did not move a start value that others had passed, so paths behind it lost the order that it chose. | It does. |
| 3069008 | Start values have one time, and kept no more of their origins in front of a gate. It took them by its inputs' order, with no fault. | They keep whole origins where two inputs can bring them. |
| 3029841, 3032702, 3035030 | Values passed a stopped clock's tick at a join or gate, and the tick fell behind on that path only. A device's saved reading did the same at a gate. | Such a source is waited for if its own paths go round. An open join marks what passes it. |
| 3031030 | Past its turn, a value that had gone ahead took its own place again, and pushed waiting values behind it. | It stays ahead, of the next turn. |
| By reading | Only a strict join finished its turn before it took a value that it had passed. | Every join that a path goes round does. |
| 3070996 | Two joins in a row each moved a value to the turn after the same one, with no fault. | The turn has the join's number in it, unless a path goes round that join. |
| 3062439 | Timers that were due together and went ahead had one place, if their block was already in that turn or had been through a plan. | Their places count what the block has emitted. |
| 3067820 | A timer stood still while a later one went ahead, and then went ahead in its own order. The block behind it moved it on that path only. | A block saves the latest timer that it has taken ahead. One that this has passed takes the place of its return. |
| 3069101 | When the date was set, a timer from before the outage became due before values that blocks behind it had taken. | Its runner is told how far those are, and places it behind that. |
| 3064468, 3067923 | A value pushed a timer that was waiting, which then took the place of the stuck value, and seemed late. | It keeps its own. |
| 3046578 | A value that was marked as passing came round a loop, and took the place of the `delay`'s last call, a second before. | It keeps its time. |
| 3000241, 3009091, 3021929, 3038207, 3042832 | A second outage or a step moved earlier times past later ones. | [See there](timer-between-two-outages.md). |
| 3007249, 3054224 | An overdue timer from before an outage was born at its place. | [See there](expiry-forgets-outage-behind-a-map.md). |
| 3046128, 3074811 | A timer that was waiting went ahead. | It [goes ahead only if it does not wait](timer-ahead-at-a-gate.md). |

| Seeds | The judge's mistake |
|---|---|
| 1000886, 3014306, 3023692 | A block that sees the present places a timer earlier than it is due, by its host's margin. |
| 3021494, 3035250, 3042140 | A timer shares the place of the value that pushed it, and not of an earlier one that is parked. |
| 3001688, 3060669 | A block with one input and no timers saves no time of its own, even if it is a variable or reads a block in Go. |
| 3001975 | In front of a gate, a `"pass"` join goes on in a lasting pause, as timers do. |
| 3028028 | A setting can wait with an absent input's values, and then holds up no `watchdog`. |
| 3044103 | An outage moves the time of a deploy, though no input came before it. |
| 3085830 | A source that shares a connection with one of a `"pass"` join's goes on with it. |
| 3104458 | A spaced value is born when its timer was due, though that shares the place of a value that has passed a join. |
| 3159938 | A join may have moved a value that is ahead to a later turn, and a timer that it pushes follows it there. |
| 3124630 | The run ended while the subscriber was still being sent the last 408 of 15,420 messages. It now goes on as long as any arrive. |

3063417 failed on one build only, and passed with the later fixes before we had found its cause.

**Options that lost (argued, not built).** A late tick could be moved once, at its clock. But a `schedule` that slept on one laptop with its gate would then come after the doors that it should have armed.
Every clock or device whose paths meet anywhere could be waited for. One dead sensor with a saved reading would then stop gates that none of its paths goes round.
A timer that has been passed could take the place of its return without the saved fact. Any lost host's timers would then follow later ones.

**Wrong guesses.** At first everything waited for a start value (`49db7252`). That stopped a gate whose variable no host can run, which must use the start that the deploy gives it, and `TestAGateDoesNotRaceItsVariableOnAFirstDeploy` hung.
We thought that two start values must not share a turn behind a join, but each keeps its paths' order there. And the first timer that took the place of its return made the next one be born at that time. Our first repair left out a timer that such a call sets, as a `delay` does, and seed 3155781 showed that after a clean run of 10,000.

**Cost.** A gate now waits for more, as [the manual](../../docs/order.md#while-a-component-does-not-run) says. A value that is ahead takes no chain, and a moved one has up to two more bytes. None of this has been timed.

## Three suspicions

These came from reading, and no seed has shown any. We then wrote a test for each, and two were real.

| Suspicion | Result |
|---|---|
| Past 16 outages, the clock joins the oldest, which need not keep their times in order. | [Real, and worse](old-outages-move-times.md). |
| As a pause ends, a step that took a value ahead may be in flight while a returning timer asks what has passed it. | Real. The log did not show that step, so the timer kept its place on one path and fell behind on another. |
| A join that a path goes round can give a late value the turn that a join in front gives to another. | Not shown. A value is late there only if nothing waited for it, so its paths do not meet behind the join, or the join says `"pass"`. `TestTwoClocksThatReturnToJoinsInARowShareNoTurn` tries it, and never failed. |

For the second, every timer that was due before a pause ended, and goes ahead, now takes the place of that return without asking. Such timers keep their order among themselves, so only those that had already gone come first.
A plan still goes by the log, since it stops the steps that are in flight. `TestATimerThatReturnsFollowsOneWhoseStepIsStillOnItsWay` failed before.

| Other option (argued, not built) | Why not |
|---|---|
| A new plan as each pause ends | A full Body pauses often, and each plan throws work away. |
| The timer waits until every host has answered the end of the pause | It needs a new message, and a slow host would hold up timers that have nothing to do with it. |
| Only the paused component's timers take that place | Later timers that had waited for them would go first. |

**What failed.** That place kept when a timer was due only to 16 µs, and values that are saved together lie nanoseconds apart. So the fix at first swapped two delays' values, which 5,000 seeds did not show.
The place is now exact for timers that are up to three days late, and good to 33 µs beyond. `TestTimersThatReturnTogetherKeepTheirOrderToTheNanosecond` failed with the first form.

## Two more mistakes of the judge's

Two seeds failed on `bb2e7d1e`. Both pass there with only the judge changed, and it still catches all nine broken runners.

| Seed | What the run did | Why the manual allows it |
|---|---|---|
| 5001049 | Two timers of a `debounce` went ahead of a stuck value. A join behind it had already taken values that a `"pass"` join had let by, and so moved both behind those, on that path only. | The paths of such a join's sources can change places. The judge knew that only of a value whose own time was passed, and these have the stuck value's place. |
| 5000684 | A watchdog's report W went ahead of a stuck value S. A plain join then took another source's values A, which were older than W and newer than S. | Rule 4 puts W before S, and rule 3 puts S before A and A before W. One must give way, and the join takes the oldest that is next on a connection. The judge already allowed that where no paths meet in front of the join. |

**Wrong guess.** We took the first for a fault of the runner's, since three timers were due in one nanosecond. The runner's own origins showed that the tie was broken rightly.
With `"wait"` the same shape keeps its order, which `TestTimersThatGoAheadKeepTheirPathsInOrderBesideAJoinThatWaits` pins. It never failed.

## The seeds from 6020001

| Commit | Seeds | Cause | Fix |
|---|---|---|---|
| `d24345d8` | 6026108, 6028260 | A leader that [applies entries ahead](../cards.md) of its own disk trimmed them from its log before Raft had read them. Raft panicked, and a sound holder retired its replica. | The log is kept until Raft has handed those entries over. `TestTheLogKeepsWhatWasAppliedAheadUntilRaftHasHandedItOver` failed before. |
| `d24345d8` | 6024604 | A timer had taken the place of its return. Once nothing was stuck, the next followed that place, and the one after it counted as born then. So a value seemed younger by up to the pause's length. The fix for the second suspicion had made that common enough to show. | A timer that does not go ahead keeps its own place behind such a call. `TestTimersKeepTheirAgesBehindOneThatTookThePlaceOfItsReturn` failed before. |
| A later one, with both fixes | 6030017 | The judge gave a timer the place of a parked value, though the run had given it that of a value that was ahead. | It now takes only a value that is ahead for such a place. |
| `f81bbf45`, `1e9d3cf0` | 6046697, 6057799 | The judge took the place of a spaced `delay`'s return for when its timer was due, and so expected a younger value than the run rightly gave. | It goes by when the timer was due. Both seeds pass on their commits with only that change. |

## Three excuses, examined

The manual had gained a sentence for each freedom that the judge had gained. An independent reader (a model) doubted these, and [one more](timer-ahead-at-a-gate.md#a-timer-passed-its-own-cancel).

| Excuse | Result |
|---|---|
| After any pause, any timer may take the place of a return. | It hid a fault. A timer whose host was only slow followed a later one, because an unrelated input's pause had ended meanwhile. Only timers at or behind the paused component, or with a possible rival there, now take that place. The judge is told each return, and fails any other. `TestATimerKeepsItsPlaceThoughAnUnrelatedPauseEnds` failed before. |
| A source that shares a connection with one of a `"pass"` join's can have its paths swapped. | The manual said too much. Such a source goes on, but its own paths keep their order, as the runner's random test has always required. The judge now requires that too, and the sentence is gone. |
| A plain join takes the oldest first, except for one behind a timer's value. | No system can do better. A watchdog's report W is on its connection before the stuck value S, and another source's A lies between their times. Oldest first is S, A, W, and every order that keeps the connection's has W before S. The rule now says what a join can see: the oldest that is next on a connection. |

For the first, a host must hear of every pause, so it no longer skips one that has ended by its next round.

## A timer took the next timer's turn

Seed 7105602 failed, also on `2a556465`. Five timers of a `delay` were due in one nanosecond, and had the ties 0 to 4. A timer further on was overdue as the first turn set it, and so took the tie after that, which was the second timer's.
The two turns then ran into each other, by the lengths of their paths. The seed had a spaced `delay` on a host that was unsure of the time, but a `script` with a past `deadline` shows it with no fault: `1 2 -1 3 -2 -3` for `1 -1 2 -2 3 -3`.

From language 6, one block's timers of one time leave room between their ties, and an overdue timer has its own block's number there (`Origin.TieBehind`). The judge uses the same function, so the two tests whose names end in `AmongTimersOfOneTime` are the independent check. Both failed before.
The room is finite, and timers that go ahead have none. We have not tried to fill it.

Seed 7118172 then failed by a mistake of the judge's. It knew of a pause only by the calls that were made during it, and this one had none. A timer behind it rightly saw its own time, since later values had entered by the pause's end. The judge now goes by the returns that it is told.
