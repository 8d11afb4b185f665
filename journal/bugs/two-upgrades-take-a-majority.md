# Two upgrades at once could restart two holders of one Body

**Found by** a review of the code (by a model).

**How it showed.** Two of three holders were told at the same moment to try a binary, and both restarted. With a binary that hangs, the Body then stops until their patience runs out.

**Cause.** Each host checked that the others were up, and each command kept only its own hosts apart.

**Fix.** A holder puts its boot in the log, waits until its own view has that, and then checks again, counting as absent any holder that has done the same. The log orders the two, so at least the later one sees the other and withdraws.
The mark needs no clock and no clearing, since it means nothing once the plan has that member under another boot.

A lock among the commands was rejected on paper. Two operators may reach different hosts of a Body that neither knows.

**Cost.** One more record in each Body's history for each restart of a holder.

**Test.** `TestTwoHoldersThatAreToldAtOnceDoNotBothRestart`, which failed before.

## A remote holder

A remote holder could write no record, so it announced nothing. Yet it is the likeliest to meet another command, since it has another operator.

The leader now takes one command from it: the mark, for itself, with no other field. It is in no plan, so the leader withdraws the mark when it meets a later boot.
A remote holder that is behind announces nothing. Nobody counts on it, and one home's slow uplink would otherwise hold up the upgrade of a machine that serves thousands.

A remote holder can now delay a home's upgrade by announcing and not restarting. It could already do so by staying behind.

`TestARemoteHolderAndOneAtHomeDoNotBothRestart` fails without the mark, and `TestAHomeMayRestartOnceItsRemoteHolderIsBack` without its withdrawal.

An independent tester (a model) then interrupted the co-op's command just after the announcement. Only that command's next look, or a new boot, withdrew it, so the home could never upgrade.
Each host now checks every 3 s for a mark that no longer holds. `TestARemoteHolderWithdrawsARestartThatWasSavedAfterItGaveUp` stalls the home's disks until the command has given up, and fails without that check.

An earlier test raced to interrupt the command. It passed without the fix too, and was taken out. It or a neighbour had also failed once, and the output was not kept.
Brought back under load, it failed in 8 of 127 runs. When the interrupt came too late, the test signalled new lab conditions to a host that was restarting and had no handler yet.
That SIGUSR1 had killed the host in all five failures whose exit status was recorded. The two neighbours send no such signal during a restart, and each passed 90 of 90 runs, with 12 tests at once on four cores.

## The upgrade from `776ca872`

The binary that decides to restart is the old one, and so is the installed command. No code of a later release has run by then, so none can prevent this.

**Closed.** What was left needed a Body that runs at version 4, and none does any more.
