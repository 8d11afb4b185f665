# An unrelated deploy misorders the timers of two hosts (open)

**Found by** an independent tester (a model), on real hosts. `78350ae1` does it too.

**How it shows.** One source feeds two `script`s on two hosts, each with a deadline a second ahead, and both lead to a gate. At 5,000 values a second, a few of 40 deploys that only add an input let a timer of one reach the gate before an earlier one of the other. They were due 10 to 70 ms apart, around the end of the deploy. Nothing is lost or doubled, each block's own timers stay in order, and without deploys it never shows. It breaks [rules 1 and 4](../../docs/order.md).

**Cause.** It is not known. Each of these was tried once.

| Try | Result |
|---|---|
| Two `delay`s in place of the scripts, at the same rate | None in 15 deploys. |
| The scripts at 190 values a second | No two timers were swapped in 37 deploys. |
| A deploy that renumbers no component | It shows. |
| The runner's harness, with `delay`s that fall due between a deploy and its plan, on one host or two | In order in all 16 forms. |

The tester's guess is that `isOverdue` lets a value go first whose `Now` is before its `Time`, and that the timers are then tied behind it by block. But a saved value has one time for both, so that needs something which has moved its turn.
No fix has been tried.

**Test.** `TestTimersOfTwoHostsKeepTheirOrderThroughAnUnrelatedDeploy` cannot force the trigger, and so deploys for up to four minutes until the bug shows. It failed within 23 s in four runs of four on a busy machine, but within 30 s in only one of six on a quiet one. A marked test must fail every time, so this one runs only if `BODYLINE_SHOW_BUG` has its name.
