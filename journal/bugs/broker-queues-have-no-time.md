# A queued message had no time, so old commands were carried out

**Found by** an independent tester (a model), on the Body's broker.

## A lock opened 110 seconds late

**How it showed.** A lock's host failed, `UNLOCK` was published at QoS 0, and then the other hosts failed too. They returned after 100 s, and the lock got the command on a clean session.

**Cause.** The minute for which a lost session gathers messages began when a leader gave its host up. No leader did so until after the outage.

**Fix.** From version 5 on, a message that has to wait is stored with its arrival, and each listener with the time at which it was last heard. A client whose host has been unheard for over 65 s gets nothing older than that,
unless MQTT itself would have kept it.

**A first fix that failed.** It went by the message's age alone, at each new connection. The broker's fault test failed in 14 of 300 seeds: a slow reader that was away for a moment lost its backlog.
The second try failed in one seed, because a takeover lost the time at which the old host was heard. The test was right both times.

**Cost.** About ten bytes for each message that waits, and for each listener in a step.

**Test.** `TestACommandDoesNotOutlastItsMinuteThroughAPowerCut`, which failed before.

## A release reordered inputs, and made old messages new

**How it showed.** A recovered Body was held while a hub published "disarmed", a door, "armed" and a door. At the release, the gate behind the two inputs passed neither door.
In another run, a press that had waited for 20 s unlocked a door, although the `mqtt_out` had an expiry of 5 s.

**Cause.** Each input had its own queue, and the broker emptied one after the other. The values got the time of the log entry in which they reached their inboxes.

**Fix.** The queues are merged by message id, and while any input has a queue, messages for the others line up too. From version 5 on, a step gives each run of values its own time, which is the message's arrival.
Order, `now`, timers and `expiry` all follow from that. While a long queue enters, the leader tells runners that time has come only as far as its oldest message, so that no timer passes one.

The program orders different inputs' values only by their times, and all values of one log entry had the same. So each change of input now adds a nanosecond, also for messages that did not wait.

| Option | Why not |
|---|---|
| Feeding a held Body's inboxes at once | The program would run, and the release would put every result in doubt, though the old Body never saw those messages. |
| The same, with the inputs left without a host | It needs no new format. But values that were in an inbox at the time of the backup would then escape that doubt. |

**Cost.** Nine bytes for each run of one input's values in a step. A queue now also enters a full Body, since it only moves.

**Tests.** `TestMessagesThatWaitedInAHeldBodyKeepTheirOrderAcrossInputs` and `TestAMessageThatWaitedInAHeldBodyKeepsItsAge`, which failed before.
`TestMessagesThatComeTogetherKeepTheirOrderAcrossInputs` showed that a burst was misjudged with no fault at all. The distinct times did not mend that alone: a gate also had to wait for all of its sources.

**An input without a host** was another way to the same wrong answer. An `mqtt_in` counted as a device, for which nothing waits, although the Body's own broker saves its messages in its inbox. It now holds up what an `input` would.
`TestAGateWaitsForTheMessagesOfAnInputThatHasNoHost` failed before.

## Other sources overtook a held queue

**Found by** an independent tester (a model), on MQTT.

**How it showed.** In a held Body, a door's message waited for the release. The owner then armed the alarm, which is a `variable`, and released the Body. The siren sounded for that door. A timer could pass a message in the same way.

**Cause.** Only the broker's messages waited. The gate had taken the variable's later value by the time that the door's entered.

**A fix that failed.** Commit 0a0f2928 told runners that time had come only as far as the oldest held message. The gate then waited for the release, and `release` refused because the gate had yet to catch up.
That refusal is needed, since a value that reaches an effect after the release passes for new, although the old Body may have acted on it.

**Fix.** Time is held back only for components behind an input that has a queue. When such a component asks the leader whether it may go on, the broker lets in all that came before its value or timer.
So nothing passes a message, the gate catches up, and `release` is unchanged. A message that nothing would pass still waits, and acts after the release. This needs the arrivals that version 5 stores.

| Option | Why not |
|---|---|
| Having `release` overlook whatever is later than the oldest message | A schedule that fell due meanwhile would act after the release, though the old Body may have run it. |
| Letting every message in at once | It is simpler, but every press of a button in a held Body would end as a doubt. |

**Cost.** The actions of a message that enters early are put in doubt, as those of a value sent to a held Body are. That includes earlier messages for other inputs, since all enter in one order.

**Tests.** `TestAMessageThatWaitedInAHeldBodyIsJudgedBeforeALaterValueOfAVariable` and `TestAMessageThatWaitsInAHeldBodyGoesBeforeALaterTimer` failed before.
On three real hosts, a gate passed exactly the right 2,912 messages through seven settings, a killed host, a deploy and a release under load.

## On boards without a clock

**Found by** an independent tester (a model), on recent fixes. After a power cut that no calendar had timed, a command that was kept for a minute seemed young, and was delivered however long the cut had been.

**Fix.** That minute now goes by the greatest age that a message may have, as an output's `expiry` does. So even a short cut of that kind drops such messages, with a report.

**Test.** `TestACommandDoesNotOutlastAPowerCutOfUnknownLength`, which failed before.
