# A laptop's shutdown spoiled the farewell of a holder that was rebooting

**Found by** an independent tester (a model), on the core.

**How it showed.** A Pi rebooted cleanly, and the laptop was shut down meanwhile. The server had kept running, but the Body waited for the laptop.

**Cause.** A keeper had room for one [farewell](../farewell.md), and both had chosen the server.

**Fix.** It keeps one for each peer. The argument for a farewell speaks only of that disk and its keeper: no start from it can count before the keeper has met it. Another holder's farewell changes none of that.
The model has only one disk in doubt, so it does not search two farewells at once.

**Cost.** None.

**Test.** `TestAKeeperHoldsTheFarewellsOfBothOthers`, which failed before.
