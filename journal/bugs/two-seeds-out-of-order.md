# Two random programs in 10,000 give another order than `bodyline test`

This is open, and neither failure has been traced. Each could be a fault of the runner or of the judge, so both count as wrong answers.

**Found by** [the test of order](../one-test.md), with the seeds 7400001 to 7410000 at `3b7bc82d`. The 20,000 seeds before them had passed. `bodylab sim --story order --seeds N-N` prints each program.

| Seed | Shape | What differs | Since |
|---|---|---|---|
| 7400783 | One source has several paths into an `mqtt_out`, through and round a `fold` that has `if_stuck = "pass"`. | Two of its values of one turn are published in the wrong order. | It fails at `2a556465` too. |
| 7401653 | A `delay` reads an input and a `watchdog` of that input which has `if_stuck = "pass"`. An output joins the delay and the input. | One of the input's values comes before three of the delay's, and not after them. Nothing is lost. | It passes at `2a556465` and fails at `51c7c90c`, so it may be a regression from the changes to timers between those. |

**Tests.** `TestPathsKeepTheirOrderBehindAJoinThatLetsOthersPass` and `TestADelayBehindAWatchdogKeepsItsPlaceAtAnOutput` are marked to fail. They play these seeds, so a change to the core's timing can hide either without fixing it.
