# After a restart of all hosts, a disarmed alarm fired

**Found by** an independent tester (a model), with a record of requests.

**How it showed.** A keypad sent "disarm" while all hosts were restarting, and was told that it was saved. A door opened 0.2 s later, and the gate raised the alarm.

**Cause.** A leader takes values as soon as it is open, but its first plan waits a moment for the other members. After an outage, that plan is also what records the new start of the time.
A value in between had the new time and the old epoch. So it passed for one from before the outage, and was moved by the outage's margin of 0.6 s, behind the door.

**Fix.** Until that plan is in the log, sends wait at the leader, and the broker takes no step (`bodytime.Clock.Unrecorded`). An ordinary election carries the time on, and so holds nothing back.
To make the plan at once would leave out the members that have yet to open their streams, and move their components for nothing. That was only argued.

**Cost.** After an outage, the first values are confirmed only with the first plan. Nothing could have processed them before it.

## Ages in the same gap

The tester then showed two more harms. The broker expired sessions and messages by an outage that was not to count for them, and it delivered a command whose `expiry` the outage should have ended. Both went with the fix above.

An output's `keep` also dropped values by such an outage. To skip that check until the plan would hand days of old values to an output that gets its host in that very plan.
So the leader now works out what the plan will make of the outage, and leaves out what will not count (`bodytime.Clock.TimeFor`).

**Tests.** `TestAfterAnOutageAValueWaitsForThePlanThatRecordsIt` and `TestAValueIsAsOldBeforeAnOutageIsRecordedAsAfter` failed before.
