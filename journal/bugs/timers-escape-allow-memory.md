# A guest's timers killed a shared host at each start

**Found by** an independent tester (a model), at the limits.

**How it showed.** A guest with 32 MiB of `allow memory` sent 500,000 keys to eight `debounce` blocks, within every stated limit. Its host, which had 512 MiB, passed 1,024 MiB, and did so again within 20 s of each start.

**Cause.** A runner keeps every timer in memory, at about 300 bytes, and reads them all at each start. Only one component's number had a bound, and only the disk's 30 bytes were counted.

**Fix.** Timers [draw on the Body's allowance and the host's account](../memory-account.md#timers), also while they are read. When they pass either, the component with the most moves to another host, or is refused with the reason. Its timers and values stay saved.
The same run now peaks at 279 MiB, from 52 before the keys, and the host lives.
A Body that `78350ae1` had left with 1.6 million timers, in 732 MiB, started in 145 MiB with its eight blocks refused. With 200 MiB allowed four of them ran, and with 1 GiB all did, with every timer.

**Cost.** A program whose timers passed a guest's allowance, or two fifths of the machine, used to run if the machine had the memory. That component now waits for `allow memory`, or for a larger host.

**Tests.** `TestTimersPastABodysMemoryWaitForMoreAndNoneIsLost` and `TestTimersPastAHostsMemoryMoveToALargerHost` failed before. `TestTheUnitWithTheMostTimersWaitsWhileTheyHaveNoRoom` shows the runner's part.

The same keys in eight folds took that host to 528 MiB. That is mostly garbage, which follows the limit: with 128 MiB by `GOMEMLIMIT` they peaked at 184, from 53 before the keys.

## The retry went by a past size

**Found by** an independent tester (a model), in the fix above. Neither case lost a value.

**How it showed.** A burst moved a `debounce` from two small hosts to a large one, where all its timers fired. When that host was lost, the small ones still refused the component, which had no timers.
And on a lone host with 8 MiB, a component with 29,500 timers was ousted by another's brief burst, and stayed refused after that had passed.

**Cause.** A host remembered the bytes that the component had when it was ousted, and waited until 9/8 of that was free. It never looked at what the component had since, and one with over 8/9 of the room could never pass.

**Fix.** A host takes the number of timers from its own ledger, and tries again as soon as they fit, with no margin. The ledger does not count their names apart from state, so it goes by the mean size that it saw. A ledger that is behind the plan is not used, since it could prompt tries in vain until it caught up.

**Cost.** Without the margin, a Body whose timers keep crossing the bound gets a new plan at each crossing.

**Tests.** `TestAHostTakesBackAComponentWhoseTimersHaveFiredElsewhere` and `TestAComponentThatNearlyFillsTheRoomReturnsAfterAnothersBurst` failed before.

## Overdue timers did not fire

**Found by** the same tester. A component ran only once all its timers were in memory. So after a burst past the bound, with no larger host, even those that were overdue stayed unfired until the allowance was raised.
A host without a ledger could not see that they had fired elsewhere, and refused the component until it restarted.

**Fix.** Both fixes above gave way to [paging](../memory-account.md#paging-the-timers). A component keeps its earliest timers in memory, and goes on.

**Tests.** `TestOverdueTimersPastTheBoundFire` and `TestAHostThatHoldsNoCopyTakesBackAComponentWhoseTimersHaveFired` were marked to fail. `TestTimersPastTheirRoomFireAsIfTheyFitted` compares four kinds, on the loop and apart, with a runner that has room.
The tests named above required a refusal, and are gone. `TestTimersPastABodysMemoryStayOnDiskAndNoneIsLost` and `TestAChangeOfAWaitThatHasNoRoomMovesToALargerHost` replace them.

**What is left.** A change of the variable that a wait follows moves all its timers in one call. If they do not fit, the component moves or is refused, like any other whose call is too large for the host.
