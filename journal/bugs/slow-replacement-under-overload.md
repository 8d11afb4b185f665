# An overloaded Body replaces a holder so slowly that a second disk goes first

**Found by** [the fleet of 12,000](../final-fleet.md), in which eight Bodies lacked 81,697 saved values. **It is fixed in part.** The whole fleet has not run since.

**How it showed.** With 145 Bodies on four cores, the worst replacement took 46 s, and with 220 the median took 29 s.

**Cause.** Queues were bounded in bytes, and so held a second or more. A replacement is a dozen commits in a row. Leaders also [resigned for those slow commits](leader-resigns-for-a-slow-commit.md).

**Fix.** [A Body on crowded hosts rests between its waves](../cadence.md), and the host refuses what comes too early. At 1.3 times capacity the worst replacement took 2.3 to 5.6 s in three runs, against 6.3 to 47 s.

The fullest hosts [did not apply that rule](fullest-host-is-not-crowded.md), so at twice capacity it could still take 50 s. [That and three other waits](../replacement.md) are mended, and two runs at twice capacity took 4.6 and 4.9 s.

**Left.** With a split across it, a replacement at twice capacity took 15 s, of which 5 were the split's.
`TestABodyThatRestsReplacesAHolderWithinTenSeconds` is marked to fail. Its simulated hosts know that they are crowded, and a quarter of its seeds take 10 to 15 s. `TestCrowdedHosts` still shows late recoveries, on simulated hosts that do not know that they are crowded.

**Tests.** `TestTwiceTheLoadLeavesTheQueueShortAndTheMachineBusy`, `TestACrowdedHostTurnsAwayAClientThatDoesNotRest`, `TestAfterARestOnlyASenderThatWaitsSendsItsOldValues`, `TestTheBrokerRestsAfterALateStepOnlyOnACrowdedHost` and, in the simulator, `TestBodiesThatRestKeepTheirPromises`.
