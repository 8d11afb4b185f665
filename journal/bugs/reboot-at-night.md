# A reboot after a plain stop waited for a sleeping laptop

**Found by** an independent tester (a model), on households. A review of the tests (by a model) then saw that the [farewell](../farewell.md) had mended only announced shutdowns.

**How it showed.** With the laptop away, the Pi's host got `SIGTERM`, as it does from Docker, runit or OpenRC, and the machine rebooted. The server and the Pi ran, and served nothing until the laptop woke.

**Cause.** A host left a farewell only if it knew of a shutdown, because a farewell made even a restart of the process count as a reboot.

**Fix.** From version 5, any clean stop leaves one while the third holder is out of touch, if that holder is a sleeper or has been gone for 10 s. The Body needs the keeper then anyway.

That alone would stop a home whose two processes restart together, since the keeper forgets the farewell. So a disk whose machine did not reboot is now cleared by any answer from its keeper.
Such a disk is not in doubt. It waits only so that the keeper cannot later clear an image of it, and a keeper that has met this boot no longer can. The model of the night has this step, and finds no bad state.

| Option | Why it lost |
|---|---|
| A farewell at every stop | Every restart would depend on one particular holder. |
| One whenever the third is out of touch | An owner who stops three hosts in turn could not start the first two without the last. |
| A farewell that expires | A timer would decide which disks count, and the wait would still be minutes. |

**Cost, and what is left.** If the keeper is lost while the process is stopped, and the sleeper returns, those two wait for the keeper or for `vouch --off`. They used to serve.
Both cannot be had. If they went on, an image of that stop could later meet the keeper, and the two would see exactly what they see after an honest reboot.
The case that now waits takes a stop, a loss and a return at once, and the one that waited before took only an update at night.

**Test.** `TestARebootAfterAPlainStopWaitsForNoSleeper` fails without the farewell, and `TestARestartOfBothProcessesAtNightWaitsForNobody` without the keeper's plain answer.
`TestAProcessThatWasStoppedAtNightServesBesideTheSleeperAlone` is marked to fail. After such a stop the simulator excuses a wait only for a holder that was up at the time.

**A second stop.** A later tester (a model) found that only a night's first stop left a farewell. The next process had never met the sleeper, and did not count it as away. It now does.
`TestASecondStopInOneNightLeavesAFarewellToo` failed before.

**Closed.** What is left is a limit that no system could remove, so [the promises](../../docs/promises.md) state it, and it is no longer listed as a bug. Its marked test was deleted; `3b4e5495` has it.
