# A board's reboot gave two laptops the majority

**Found by** an independent tester (a model), on disks and households.

**How it showed.** A standby laptop took the seat of a board that rebooted. Both laptops stopped 20 s after the board was back, and the server and the board served nothing.

**Cause.** A member had to be back for 30 s before it could stand in, whatever that left at risk.

**Fix.** While sleepers are a majority of the holders, a member that stays on is asked at once, unless it flaps. Not giving the seat to the laptop would leave the Body without a spare holder if the board had died.

**What is left.** If both laptops go while the board is still off, three of four members are away. The board's return does not mend that, since only the laptops may have the last values.

**Cost.** A board that returns only for a moment is given a copy.

**Test.** `TestABoardTakesItsSeatBackFromSleepersAtOnce`, which fails without the fix.
