# An upgrade took a sound binary back for what its own restart did

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A meter wrote to a serial port every 4 s, and the owner rolled out the very binary that was running. The first line after the restart went to `errors`, as it always does, and all hosts went back.

**Cause.** Any new kind of trouble that outlasted the soak counted. But five kinds record past events, and last until they are dismissed. For the same reason, one old failure hid any number of new ones.

**Fix.** Those kinds are counted for each component, from 2 s after the latest plan. One more is allowed, and four times the component's pace from before the trial. That pace comes from the trouble's own count and date, so the older binary need store nothing new.
A Body's first failure in a component that touches no device still counts alone, since no restart causes one.

The same tester read that a holder could restart although the others met only through it. It now waits for `--pause`.

**A second fix.** An independent tester (a model), on disks and upgrades, saw a sound binary go back where MQTT devices took 10 s to connect again. The broker gives up a host's connections after 5 s, and their sessions a minute later.
It reports each client separately, but all under one name, so three devices were enough. Its reports now count only from 72 s after the latest plan, a time that comes from the broker's own limits.
Telling the reports apart by their text would not work, since a trouble keeps only its latest cause, and a restart can also fill an absent client's queue.

**Cost.** The broker's reports cannot fail a binary within the default soak. A binary that fails only one reading or action of each component during the soak passes. A device that happens to go wrong during a trial is still held against the binary.

**Tests.** `TestEventsCountOnlyBeyondWhatRestartsAndThePastExplain` and `TestAHolderThatAloneJoinsTheOthersCannotBeSpared`, which fail under the old rules.
`TestTheBrokersReportsCountOnlyOnceItHasGivenUpOnLostDevices` fails without the second fix.

## A wait that the new release does cause

An independent tester (a model) upgraded from `776ca872` while a value waited for an absent laptop, in front of a join and a gate. The trial failed with the trouble `waiting`, and all hosts went back.
That verdict was at first kept as true, since the alarm behind the gate got its values under `776ca872`, and none under the next release. But any value may begin to wait for a member that was away all along, whatever the binary, and then all hosts went back for nothing.
A trial now passes over `waiting` while any member is away. A component that the new binary cannot run still counts, as `not_running`. `TestAValueThatWaitsWhileAMemberIsAwayFailsNoTrial` failed before.
