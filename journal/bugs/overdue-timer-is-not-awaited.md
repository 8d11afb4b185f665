# A timer that the date left overdue was not awaited

**Found by** [the test of order](../one-test.md), in seed 11603774 of 10,000 at `0635169c`.

**How it showed.** Boards without a clock restarted, and a value from before the outage then started two waits, on two hosts. When the date was set, both were overdue. The longer one's result came first where their paths met.

**Cause.** A wait from before an outage does not move when the date is set, while any other does. The leader knows only a component's first timer, and took every one for the second sort. So it told the other host that nothing was due, until that component's runner said otherwise. If the component had no host, none did.

**Fix.** After a step forward, the leader goes by the earlier of the two times (`stall.EarliestDue`). A runner already corrects the leader's figure as it starts.

**Cost.** If a component with timers has no host through such a step, what must follow its timers waits from then on, and not only once they are due. To avoid that, each step would have to save the first timer of each sort.

**Test.** `TestATimerThatTheDateLeavesOverdueIsAwaitedOnAnotherHost` failed before, and so did the seed.
