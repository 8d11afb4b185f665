# Values saved between two starts without a date aged by the outage before them

**Found by** an independent tester (a model), following up leads on edits and time.

**How it showed.** After two days off, hosts started in 1970 and saved three values. They were restarted in 1970 again, and then got the date. The
values were 10 s old, yet `keep = "24h"` dropped them and a `delay` of 6 h emitted them.

**Cause.** The one step forward covered both outages, and all of it counted for everything from before the second.

**Fix.** An outage that begins while the time is known to be wrong (unset, or behind what the log had reached) is marked. The jumps that put the time
right then count only for what is older than the first outage. That holds also if the second start has the true date, where there is no step, only a
guess.

**What failed.** Nothing tells how the step divides between the two outages, so the second counts as none: late, never early. A board that restores
the time of its shutdown shows exactly what one shows that was off for a moment, so there no rule is right in both cases. After a run of under ten
minutes, as when the power flickers, the Body takes the safe side (`Outage.Soon`). After a longer one it cannot, or downtime would
stop counting for every Body whose boards are usually set before it starts.

**A second fix.** The times alone cannot tell, but the host can: it knows whether a time service has answered. The first plan after an outage now records whether most hosts are
still waiting for theirs, and a later one when it answers. A run in which it never did, after an outage that looked short, is taken to have been on stale calendars (`Clock.Offline`).
The kernel's own flag would cover every time service, but Android and hardened systemd units kill a process that asks for it. So only the mark of `systemd-timesyncd` was read,
which is the default on the boards that restore their time. At first it was enough that any member had ever had it, which [went wrong](guest-timesyncd-freezes-outages.md).

**A third fix.** A process can read whether its system calls are filtered, and one whose calls are not now asks the kernel, which covers every time service, and one that starts late.
That no service has answered counts only on a machine that may restore its time: a board, or one with the file of `fake-hwclock` or `systemd-timesyncd`. A virtual machine often has none, and the right date.

**A fourth fix.** Under a filter and without that mark, the two histories still looked alike, and the Body assumed the one in which values age. Now a child process tries the call, once at each start.
If it lives, the host asks the kernel too. If it is killed, a board counts as waiting for its time service, which errs late. We had shunned the child because its death is logged; it leaves no core file, and a log line is cheaper than a lost value.
Counting every filtered board as waiting would need no child, but would make timers late in containers whose time is right. A board is now also known by `/proc/device-tree`, since Docker hides `/sys/firmware`.
This was tested under real filters and with made-up file trees, but not in Docker or on Android.

**Cost.** A timer that is set in a run of under ten minutes, or in one without its time service, is late by the next outage, if that ends with calendars that are behind.
A board whose date is only ever set by a command counts as without one, and an invite does not outlast its short outages.
A confirmation that comes without a step costs one plan. On three real hosts that ran for 620 s between two outages, `be7120f` dropped all three values and the fix none.
With the file of a time service that had not started, so did `bd767aa`, and the third fix none.

**Test.** `TestOnlyAnOutageAgesWhatCameBeforeIt` and `TestARunWithoutTheTimeServiceIsNotAgedByTheOutageBeforeIt`, which failed with the old rules put back.
`TestABoardKnowsWhetherAnyTimeServiceHasAnswered`, `TestTheKernelTellsOfAnyTimeService` and `TestAFilterDoesNotKillAHostForAskingTheKernel` each fail without their part of the third fix.
`TestAHostAsksTheKernelThroughAFilterThatAllowsIt` and two more cases of the first failed before the fourth. They replace a marked test that gave the ledger the plans of a host that could not tell, which no host on a board writes any more.

**A fifth fix.** A short run was doubted even if a time service had confirmed its time, unless that took a step forward. So a flicker, or a restart of every host, followed within ten minutes by a real power cut, made timers late for nothing.
A confirmed run is now never doubted. A confirmation after the start needs version 5 (`Retiming.Trusted`). `TestAnOutageAgesWhatAShortRunBeganWithAConfirmedTime` failed before.

**What no design can mend.** Take boards that are off twice, and run for a minute in between without a time service. A wait of a day begins in that minute. Afterwards the date comes, and is two days ahead.
In one history the first outage took the two days, and in the other the second did. Every clock, file and message reads the same in both. The wait has a day to go in the first, and is overdue in the second.
So a timer is early in one or late in the other, and Bodyline takes late. [The promises](../../docs/promises.md#what-a-body-cannot-know) state this limit, and `TestOnlyAnOutageAgesWhatCameBeforeIt` has the rule.
An independent reviewer (a model) tried dividing the step by uptimes and by the times of files, and asking the owner. The first two read the same in both histories, and nobody may be there to ask.

## Expiry

Late is the safe side for a timer, but `expiry` went by the same reading, and so let an action through that might be days old. It did so as well in the moments between a board's start and its time service's answer.

**Fix.** An expiry goes by the greatest age that the value may have (`Origin.EarliestBorn`). It counts all of a doubtful outage, also for a copy that a component saved afterwards. While no calendar has shown an outage's length, a value from before it has expired, as an invite has.
The same holds for the Body's own `mqtt_out`, in its outbox and in queues. Nothing new is stored.

Holding the action until the date comes would spare some, but would hold up every newer action behind it while the internet is down. That was only argued.

**Cost.** On boards, an action with an `expiry` that waits through even a short outage can go to `errors`. An action behind a late timer is still late, since its age starts when that was due.
From reading, so is one that a newer value has overtaken before paths that meet again, since it then forgets its first epoch.

**Tests.** `TestAnActionExpiresIfAnOutageMayHaveOutlastedIt` and `TestOnlyAnOutputsQueuedMessageExpiresAtAnOutageOfDoubtfulLength` failed before. `TestAnExpiryCountsTheWholeOfEachOutage` covers copies.
