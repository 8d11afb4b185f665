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
