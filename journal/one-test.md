# One test of order

## The problem

Three random tests compared the runner with `bodyline test`. Each had its own narrow programs, and ran on a stand-in for the leader, with no elections, no clocks and no broker.
The simulator had all those, but its programs had no waits or gates, and were compiled at language 5. So no test ran `if_stuck` or the broker's waits under faults.

## The design

`bodylab sim --story order` draws a program of up to four inputs and seven blocks from 30 sorts, and up to four outputs and two `mqtt_out`s. A third of the blocks need a capability.
It then brings lost leaders, paused and cut-off hosts, absences, power cuts, steps of the clock, a full Body and deploys that change needs. Some calls take over a second, and some values are blobs.

Afterwards [a judge](../internal/lab/order/judge.go) reads the saved log. It has the machine of `bodyline test` repeat each accepted call, on the values that this machine has made itself.
From the run it takes which input or timer went next, and what a late timer saw. It checks those against [the rules](../docs/order.md), by each value's ancestry. After every step it compares state, timers and births, and at the end all that was delivered.
It also plays the saved inputs as an ordinary case. That must give the same at each output for which the run used no freedom, which is about half of all values. This checks the judge's own idea of the order.

| Option for learning a run's choices | Why not |
|---|---|
| Infer them from the outputs | A gate or a `debounce` hides what it took. |
| Read the traces | They are sampled, and a traced value never takes a chain, which is the main path. |
| Predict them, with the case's `down` and `away` | When a timer is seen depends on a host's clock to the millisecond, and each later wait with it. A case also plays one absence at a time. |
| A witness that the runner tells of each call | Chosen. It costs the product a test for nil in each call, and the log decides which calls count. |

## What it found

Each fix has a test in `runner/one_test_finds_test.go` that failed before, except the broker's, which seeds showed.

| Seeds | Difference | Cause and fix |
|---|---|---|
| 1 of 600 | A wait in front of a gate ended, though a value that would cancel it was stuck in an input without a host | Only joins were held. Now the timers of any component on the way to a comparison are. |
| 1 of 900 | Start values reached a gate in another order on two hosts | The leader's bound left out a variable that had yet to begin. |
| 1 to 3 of 600 | Paths swapped behind a join that waits, with no fault | Values of one log entry had one time unless they led to a gate. From language 6 they get their own in front of any join that must keep the order. |
| 1 of 600 | Paths swapped behind a join that one source reaches by all its inputs | It needs no choice since it waits anyway, but it did not for an input without a host. |
| 1 of 600 | A source passed a join that said `"wait"` | An open join in front had marked it as passing. Such a join now needs a choice too. |
| 5 of 900 | The broker published a longer path first, with no fault | It took all on an output's own way to be in order. One of the same turn can have a shorter way left to the other output. |
| 3 of 10,000 | `now` went back behind a join in Go, across a plan | Such a join saves only the present. Its reader now saves its own time. |
| 1 of 10,000 | Paths swapped after an outage of 0.2 s | Its margin moved the last value before it to the very time of the first after it. |
| 1 of 10,000 | Two values' paths were interleaved behind an ordinary `merge` | They had one time and the same number in their inputs, and so counted as one turn. They now get times of their own in front of any join whose paths meet. |
| 2 of 10,000 | Paths swapped behind a join that needs no choice | It counted on the common source being stuck too, which a `filter` can prevent. |
| 1 of 10,000 | The same, where no join in front let others pass | The first fix waited only for the stopped component's own sources. Such a join now waits for all. |
| 1 of 10,000 | Paths swapped after a plan, behind timers that shared a late value's place | The count of what they had emitted there began again. |
| About 1 of 200 | [A path falls behind a timer that did not wait](bugs/path-falls-behind-a-timer.md) | Such a timer now goes ahead of what is stuck, on every path. |
| 5 of 20,000 | [Rarer swaps](bugs/rare-swaps-in-the-one-test.md) | Three had causes of their own. |

Three things that the manual did not say are now in it. What a spaced `delay` emits has a source of its own. Nothing waits for the start value of a component that has never had a host. And any late value's time counts as no later than that of a backlog it meets, not only a clock's.
About thirty other differences were mistakes of the judge's, most of them about times that an outage had moved.

## Runs of 10,000 new seeds

Each but the last took about three minutes on 32 busy cores, and each had about 9.4 million calls. Failures include the judge's own mistakes, and the last column is apart from them.

| First seed | Commit | Failed | Showed a path behind a timer |
|---|---|---|---|
| 100001 | `5a8724ac` | 33 | 54 |
| 300001 | `d8cc5f93` | 10 | 59 |
| 400001 | `78752a64` | 4 | 58 |
| 500001 | `879166b5` | 3 | 45 |
| 800001 | `183578d3` | 7 | No longer excused |

A run from 200001, between the first two, had at least 25 failures. Of the three from 500001, one was the judge's, and is mended. [The other two](bugs/rare-swaps-in-the-one-test.md) are fixed, and that entry has the later ones.

These runs followed, in this order, each on 10 or 16 busy cores. [That entry](bugs/rare-swaps-in-the-one-test.md#a-hundred-thousand-more-seeds) has the cause of each failure but one.

| Seeds | Code | Failed |
|---|---|---|
| 3000001 to 3030000 | `e62dd2c5` | 12 |
| 3030001 to 3060000 | `49db7252` | 11 |
| 3060001 to 3080000 | A part of `610c8459`, without the fixes of outages | 10 |
| 3080001 to 3100000 | Nearly all of `610c8459` | 1, the judge's mistake |
| From 3100001, stopped early | `610c8459` | 1, the judge's mistake |
| From 3120001, stopped early | `87ca691c` | 1, the test's mistake |
| 3140001 to 3150000 | `905124ef` | 0 |
| 3150001 to 3160000 | `0bfea8ba` | 2, of which one was the judge's mistake |
| 3160001 to 3170000 | `415fa270` | 0 |
| Some from 5000001 | `bb2e7d1e` | 2, [both the judge's mistakes](bugs/rare-swaps-in-the-one-test.md#two-more-mistakes-of-the-judges) |
| 6000001 to 6010000 | `cf57dd58` | 0 |
| 6010001 to 6015000 | That, with the first fixes for [two suspicions](bugs/rare-swaps-in-the-one-test.md#three-suspicions) | 0 |
| 6015001 to 6020000 | That, with the final fixes and the stricter judge below | 0 |
| 6020001 to 6030000 | `d24345d8` | 3, from [two faults of the product](bugs/rare-swaps-in-the-one-test.md#the-seeds-from-6020001) |
| 6030001 to 6035000 | A later one, with both fixed | 1, the judge's mistake |
| 6035001 to 6050000 | `f81bbf45` | 1, the judge's mistake |
| 6050001 to 6060000 | `1e9d3cf0` | 1, the same mistake |
| 6060001 to 6070000 | `72b6688f` | 1, [a fault of the broker's](bugs/broker-turn-after-an-outage.md) |
| 7000001 to 7010000 | `2a556465` | 0 |
| 7100001 to 7103000 | A draft of `0523b78b` | 8, from a stricter judge that at first overlooked the broker's two outputs |
| 7100001 to 7106000 | A later draft | 1, [a fault of the runner's](bugs/rare-swaps-in-the-one-test.md#a-timer-took-the-next-timers-turn) |
| 7110001 to 7120000 | Nearly all of `0523b78b` | 1, the judge's mistake |
| 7200001 to 7210000 | `8f956a5b` | 0 |
| 7300001 to 7310000 | `51c7c90c` | 0 |

A clean run of 10,000 does not show that no rarer cause is left, as the run after the first proved. Several of those that were found showed only once in all these seeds.
Nor did the clean run on `2a556465` show any of the six faults that `0523b78b` and the two commits before it fixed. Five were found by reading or by other tests. 10,000 seeds take about 22 minutes of processor time.

These runs followed [the stricter checks](stricter-checks.md), whose entry has each mistake of the judge's. Those on a draft name the commit that it became.

| Story | Seeds | Code | Failed |
|---|---|---|---|
| `order` | 11000001 to 11010000 | `5a557bf3` | 1, the judge's mistake |
| `shared-connection` | 11000001 to 11004000 | `5a557bf3` | 5, the judge's mistakes |
| `order` | 11100001 to 11104000 | A draft of `9be2658c` | 0 |
| `order` | 5,000 each from 11200001 and 11300001 | Drafts of `22c68719` | 3, the judge's mistakes |
| `paused-source` | 1 to 5000 | The same | 3, the judge's mistakes |
| `order` | 11400001 to 11410000 | Just after `22c68719` | 1, the judge's mistake |
| `paused-source`, `shared-connection` | 4,000 from 5001, and 6,000 from 11400001 | The same | 0 |
| `order` | 11500001 to 11510000 | `fae0fb7b` | 0 |
| `order` | 11600001 to 11610000 | `0635169c` | 3: [an overdue timer](bugs/overdue-timer-is-not-awaited.md), [a later turn](bugs/other-sources-wait-at-a-meeting.md#a-value-in-an-input), and the judge's mistake |
| `paused-source` | 11600001 to 11604000 | `0635169c` | 4: two [gaps in the guard](bugs/timer-with-a-second-source-passes.md), [a timer's age](bugs/pushed-timer-is-too-young.md), and the witness's mistake |
| `shared-connection` | 11600001 to 11606000 | `0635169c` | 0 |
| `order` | 11700001 to 11710000 | A draft of `2c562829` | 1, the same timer's age |
| `paused-source` | From 11700001, stopped early | `c243104b` | 1, the judge's mistake, and one [never ended](bugs/late-value-spins-its-runner.md) |
| `order` | 11900001 to 11910000 | `fb0d31af` | 0 |
| `shared-connection` | 11900001 to 11902000 | `fb0d31af` | 1, the judge's mistake |
| `order` | 12000001 to 12010000 | `ca30eb26` | 0 |
| `paused-source` | 12000001 to 12002000 | A draft of `c2e961d2` | 0 |
| `order` | 12100001 to 12110000 | `e3b00a88`, before its rebase | 0 |
| `paused-source` | 901 to 1400 | The same | 0 |

## Broken runners

Nine are among the simulator's mutants. These are the first seeds that caught each, when they were added.

| Mutant | Seed |
|---|---|
| A meeting takes what is there | 2 |
| A late timer always sees the present | 3 |
| No join waits for a stuck source | 5 |
| The broker waits for nothing | 8 |
| A join forgets the order that it chose | 14 |
| A step of the time leaves timers behind | 21 |
| The leader tells of no return | 73 |
| A wait forgets its lateness | 73 |
| A timer pushes stuck values behind it | 370 |

At `fae0fb7b` all nine were caught again, by seed 434 at the latest. So were two more: a timer with a second source that passes a pause (`paused-source`, seed 7), and a skim past a second reader (`shared-connection`, seed 2).
A twelfth, in which a stuck value keeps its turn in its input, seemed to be caught by seed 1667, but that failed without it too. Its shape needs a `"pass"` join, behind which the judge lets paths swap, so only the runner's tests catch it.

## Where the judge was too lax

An independent reader (a model) found five such places after the judge had learnt of timers that go ahead. A timer could go ahead of anything stuck, even what it had to wait for. A waiting value could push it ahead of any turn.
A value that was ahead excused timers that were not due at its time, and could see up to a second less though it was on time. And a timer's first epoch was copied from the runner.
All five are now checked, and the seeds 1 to 1,800 still pass. A runner whose timers never wait failed 4 of the seeds 1 to 500 before, and fails 23 now. The second check has a unit test, but no broken runner has tried the last three.
A second reader (a model) found three more. A pushed timer could name any later turn, any timer could pass any pause, and a later timer anywhere let one take the place of its return.
The first now needs a join that was past that turn. The leader tells the simulator which pauses it counts as lasting. And without a pause, the later timer must have reached that block or one behind it.
Some slack remains. A timer that has several sources and leads to no comparison may pass anything stuck. A later value that is not ahead still excuses the timers before it, whatever its time.
Timers go ahead rarely, 185 times in those 1,800 seeds.

## What it does not show

- It takes the leader's word for which pauses are lasting, and holds that for a whole epoch. The log does not say what was stopped as the broker took a value.
- It trusts `view.Clock` to correct times, and the kinds to do their work, since both sides use them.
- Deploys change only needs. No call fails, no program has a device, a schedule or a history, and no run starts from a stored folder or an older version.
- The case's own `away` is still checked by `TestACaseWithAnAbsenceGivesWhatABodyDoes`.
- It pauses only what a full Body chooses. So the runner's two random tests stay, which pause or freeze any component and excuse no timer.
