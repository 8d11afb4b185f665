# A starved fleet was judged by its schedule

**Found by** running `bodylab fleet --bodies 300 --processes 50 --scenario storm --seed 1` on two cores.

**How it showed.** It reported values saved on a side without a majority.

**Cause.** The lab brought its faults seconds late, but barred saving by the schedule.

**Fix.** Saving is barred once every killed host has exited and every other has confirmed its conditions, and until a process begins the next change. Other machines' hosts are still judged by the schedule.
Recoveries are timed from when the lab inflicts the loss. At first they were timed from the host's exit, which hid any stall during a clean stop, as an independent reviewer (a model) found.

**Since,** one run of that command had 27 lost majorities and no such violation. It had 66 others, late recoveries and long waits, as [crowded hosts](crowded-hosts.md) do. Of the 1,124 values sent while a majority was really missing, none was saved in that time. Judged by the schedule, 22 saved values of the same run would have been reported.

**Test.** `TestALostMajorityIsJudgedByWhenItWasLost`, which also injects a value that must be reported, and `TestABodyIsTimedWhileItsHostIsStopping`, which failed before.
