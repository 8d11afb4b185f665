# A program's `zone` meant whatever its host's files said

**Found by** two independent testers (models), on replicas and on devices in the field.

**How it showed.** One host had the rules of Asia/Almaty from before 2024. `clock()` gave 13:15 there and 12:15 elsewhere, and a schedule that moved
ran twice in a day.

**Cause.** `time.LoadLocation` prefers the system's files to the embedded ones.

**Fix.** The rules are read only from a database in the binary (`lang/zone`), which replaces Go's own embedded copy.

**What failed.** Sending the deploying host's rules with the program would make all hosts agree, but on the rules of a board that may be years old,
and `bodyline test` on a laptop would differ. It would not help stored programs either.

**Builds with different databases** could still differ, as they do in any upgrade that renews it. From version 5, each plan carries the rules of the program's zone. A leader passes on those of the last plan, unless its own are of a later release.
A host that has built the program with other rules builds it again, and starts no runner until then. So all hosts change to a new law at one place in the log, and none changes back.

To store the rules with the program was simpler, but an upgrade would then leave every program on the old law until it was deployed again. To refuse a host with older rules would stop its devices over a law that may be months away.

**Cost.** A change of law needs a new build, not a system update, and counts once that build has led. Each plan of a program with a zone is about 1 KB larger, and a host with other rules restarts its workers once.

**A timer from the old rules** kept its moment. If the new ones came only after the law had changed, a schedule ran then, and again an hour later. From version 5 it saves the local time with its timer, and waits on if that has not come yet.

If the new rules made that run earlier, it still came when the old ones said, and so did the change of a `during`. The rules now name the epoch that brought them, and a clock whose timer is from before that begins again.
A moment that they put in the past counts as missed, so `late` decides.
An independent tester (a model) showed that a deploy of another zone then ran a schedule for a moment before that deploy. So the saved local time now says which zone it is from. `TestAnEditOfTheZoneRunsNoScheduleForAMomentBeforeIt` failed before.
Beginning again at every plan would store nothing, but would cost a step each time. That was only argued.

**A `migrate`** runs whenever an old key is read, and went by the rules of the host that read it. From version 5 its deploy carries the rules of the host that checked it, and they are kept with the old layout. That takes about 1 KB for each component that migrates.

**Tests.** These failed before: `TestAZoneIsNotTakenFromTheHost`, all four in `body/zone_test.go`, and `TestAMigrateReadsTheZoneByTheRulesOfItsDeploy`.
