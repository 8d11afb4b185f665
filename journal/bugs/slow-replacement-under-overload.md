# An overloaded Body replaces a holder so slowly that a second disk goes first

**Found by** [the fleet of 12,000](../final-fleet.md), in which eight Bodies lacked 81,697 saved values. **It is fixed in part.** The whole fleet has not run since.

**How it showed.** With 145 Bodies on four cores, the worst replacement took 46 s, and with 220 the median took 29 s.

**Cause.** Queues were bounded in bytes, and so held a second or more. A replacement is a dozen commits in a row. Leaders also [resigned for those slow commits](leader-resigns-for-a-slow-commit.md).

**Fix.** [A Body on crowded hosts rests between its waves](../cadence.md), and the host refuses what comes too early. At 1.3 times capacity the worst replacement took 2.3 to 5.6 s in three runs, against 6.3 to 47 s.

**Left.** At twice capacity it took 3.1, 5.3 and 27 s, against 44 to 56 s. Three later runs on a busy VM took [7.8, 47 and 50 s](../cadence.md#fewer-heartbeats-showed-no-gain).
`TestABodyThatRestsReplacesAHolderWithinTenSeconds` is marked to fail. Its simulated hosts know that they are crowded, and about half of its seeds take 10 to 16 s. `TestCrowdedHosts` still shows late recoveries, on simulated hosts that do not know that they are crowded.

**Tests.** `TestTwiceTheLoadLeavesTheQueueShortAndTheMachineBusy`, `TestACrowdedHostTurnsAwayAClientThatDoesNotRest`, `TestAfterARestOnlyASenderThatWaitsSendsItsOldValues`, `TestTheBrokerRestsAfterALateStepOnlyOnACrowdedHost` and, in the simulator, `TestBodiesThatRestKeepTheirPromises`.
