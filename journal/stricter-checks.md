# Checks that had followed the product

## The problem

An independent tester (a model) judged five commits to have eased a check, and a review two more. One of the easings had hidden [a wrong answer](bugs/readers-of-a-merge-disagree.md). We put each check back, and changed the product wherever the old check was right.

| Commit | What it eased | Now |
|---|---|---|
| `265a4e4d` | The record check compared no readers of a stretch that could be skimmed. | All readers are compared in order again, and the product no longer skims where there are several. On a stretch with one reader, a tap must agree with the outputs on each value and on each input's order. |
| | It had two excuses for a wait behind another source, and the simulator used the wider. | One is left, in all labs, and it is the sentence of the manual. Before that commit `chaos` and `fleet` had none, but CI ran its fleets with `--skip-held`, and [the wait is needed](shared-connections.md#with-shared-state-or-a-second-reader-the-wait-is-needed). |
| `6855c980` | The judge of order did not hold a `"pass"` join behind an open join to passing only what is stuck. | It does so for every join that needs a choice, as before. One that needs none is an ordinary join by the manual. It is spared only for a value that an open join took during an outage, which 3 of 10,000 seeds of `shared-connection` had, or that was passed by a skim (seed 11901313). |
| `ce9f0225` | The smoke was not expected early at a custom kind. | Restored. A program notes which custom kinds have no timers. |
| `93bb8eb6` | An acknowledgement could wait three ticks, not two. | Restored. A tick comes when the waves count as over. |
| `e7d1eeeb` | A rest could last 749 ms of 750, and the test made it the second rest. | The 750 ms are restored, by rounding. A further test pins the first rest, for the reason below. |
| `51c7c90c` | Once any pause had ended, every late timer of that epoch could see either time. | Only one whose block can have waited for that pause may, or had yet to run when it ended. The manual's "by its block's return" requires both: without the second, seed 11703103 of `paused-source` failed, whose block's host started late. |
| `72b6688f` | The judge dated a spaced value by when its timer was due. | Kept. It replaced the run's word by the judge's own figure, and the place of the return is checked apart. |

## A first rest

The old test required that a client which is once asked to rest for 750 ms refuses its older values. But one late answer is mostly a burst that is over. We put the old rule back into the model of one machine, which has time for 150 Bodies, with a burst every 10 s. These are the values served a second, of 5,000.

| Bodies | 90 | 110 | 135 | 150 | 200 | 300 |
|---|---|---|---|---|---|---|
| Bursts of 0.4 s, today | 4,799 | 4,785 | 4,683 | 4,629 | 3,400 | 1,587 |
| The old rule | 4,831 | 4,604 | 4,587 | 4,500 | 3,308 | 1,635 |
| Bursts of 1 s, today | 4,288 | 4,283 | 4,287 | 4,234 | 2,991 | 1,430 |
| The old rule | 4,210 | 4,207 | 4,233 | 4,177 | 3,041 | 1,515 |

Up to capacity, the old rule refused more values in seven cases of eight, by up to 4%. So that expectation stays changed.

## The seeds that were left failing

In seed 9911103 of `shared-connection`, an ordinary join took two results of one value, and between them an older value of another source. By rule 3, all paths of the first result go before that value's, and those before the second result's. So the second's short path must follow the first's long one, and no runner could do otherwise. The judge now knows such a split turn, only at a join that may make one, and only in the join's order. Four more seeds in 4,000 had it.
Seed 1956 passes on `7e2a300c`, `6855c980`, `8d000db9` and `5a557bf3`, so there was nothing to trace. It must have failed on a draft.

## Where the judge is stricter than it was

- No timer that a value can cancel passes a pause, and no value does on its way to one.
- Two paths of one overtaken value must keep their order. Any overtaking had excused them.
- Each value that a chain takes is held to its time. Only the last was known, and only a lone one was checked.

## Mistakes of the judge's that new seeds showed

We traced each. None of them needed a change of the product.

| Story and seed | The run was right, because |
|---|---|
| `shared-connection` 11000057 | A plan hands an output its backlog without a call, so that sets no clock. |
| `order` 11001343, 11204786 | A source of a `"pass"` join changed places at an `mqtt_out`, and so in the broker. |
| `order` 11304222, 11304632 | A timer that was set 8 ns overdue follows what set it. |
| `order` 11403947 | With nothing stuck, a join that says `"wait"` took the oldest value that was next on a connection. An older one was behind a timer's value that had gone ahead. |
| `paused-source` 1926 | A timer that has returned must still go before a waiting value that is ahead. |
| `paused-source` 1974 | Two values of one chain saw different times, and the witness told only the last. |
| `paused-source` 11601501 | A call that is made apart was chosen during a pause, and the witness told what was paused as it ended. |
| `order` 11608035 | A pause ended just after the time of the entry that had the timer's step. |
| `order` 1667 | A timer passed what waited for an input without a host, as the manual allows. The judge had traced that back to a `watchdog`'s first timer, and not to its input. |
| `order` 11705837, once its births were right | A timer went before a value whose own timer had taken another value's place. |
| `paused-source` 4791 | A late value saw a time at which the timer was due, which so had to go first. |

## What a later review left open

An independent reviewer (a model) read the later changes of tests and judges, and ran nothing. It judged these less strict than what they replaced. Each still needs a form that is as strict.

| Commit | What it lets pass |
|---|---|
| `54244f0b` | `isCutOff` excuses any component with one source, where only a `watchdog` needs it. |
| `c2e961d2` | Any skipped ancestor exempts a pair at a join that is not strict, whatever skipped it. |
| `fb0d31af` | An idle block on a running host counts as one that has not run, so an unrelated pause excuses it. |
| `adf93b84` | One case of time without a service allows 1,200 ms, a margin for each of its two outages, in place of 600. |
| `045d9f80` | A test of repeats gained an earlier connection, and so no longer covers a first one. |
| `005c2c7d` | All mutants of edits get 15,000 seeds in place of 3,000, though two need them. The story should draw their shapes more often. |

It also asked for the unkeyed `debounce` that `9be2658c` replaced by a keyed one.
