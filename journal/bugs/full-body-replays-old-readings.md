# A full Body replayed a sensor's old readings, or lost them uncounted

**Found by** an independent tester (a model), on limits.

**How it showed.** `status` said that a motion sensor was refused. Once the limit was raised, its readings of the last twenty seconds entered as new: a gate judged them by a later arming, a siren sounded in spite of its `expiry`, and a history gave them all one time.
If the host was restarted first, 5,000 such readings vanished, while `health` passed and `losses` had only a possible loss.

**Cause.** The source's host kept refused readings in memory and tried them for ever. A reading has no time but that of its save. The host counted its losses only once it had nothing unsaved, which a refusal prevented.

**Fix.** After 2 s of refusal, or at once if it is leaving, the host gives its unsaved readings up by a record. The judge moves the sender's cursor past them and lists them as lost, in one report that grows.
The host then sends them once more, and the receipt says which of them an earlier attempt had saved. Slow disks also refuse a first attempt, so later ones are marked as retries, which only a limit refuses.

Two other fixes were weighed, and not built. Stopping the device leaves the old lines in its pipe or port, to be read as new. Giving each reading its time does not put it ahead of an arming that is already saved.

**Cost.** A refusal of over 2 s now loses readings, with a report, where up to 1 MiB of them used to arrive late. That includes a pipe whose writer could have waited. A source that is refused writes one small record every 2 s or so. The record needs version 5.

**Test.** `TestReadingsThatAFullBodyRefusesAreReportedAndNeverEnter` and `TestAHostThatLeavesAFullBodyFirstReportsItsReadings` failed before. `TestReadingsOutlastOtherRefusals` and `TestALongRefusalOfASourceMakesOneExactReport` guard the fix.

## An `mqtt_in` at an outside broker

Its messages of QoS 1 must not be given up, since the broker would send them again. Those of QoS 0 lie between them and the session's own notices, and the cursor can only skip a whole range. So it held them all.

**Fix.** A refused attempt has used no numbers. The host moves the messages of QoS 0 to the front, and gives up only those. If an attempt is unanswered, as after an election, it gives up all, and then sends those that must stay again under new numbers.

**Cost.** In that last case the report counts too many.

**Tests.** `TestAFullBodyDoesNotReplayWhatABrokerSentOnlyOnce` failed before. `TestWhatABrokerWouldRepeatOutlastsRefusalsAmidLostAnswers` guards the fix.

**What is left.** Messages of QoS 1 enter once there is room, as they do after any absence, since MQTT does not say how long a broker has had one.

### Behind a backlog of QoS 1

Once 1 MiB of such messages waited, the input read no more. Later ones of QoS 0 waited in its connection, where no refusal reached them, and entered as new once there was room.

**Fix.** If a full Body refuses the input while one message holds its reader up, the input pings its broker, and drops the unretained messages of QoS 0 that come before the answer. `losses` lists that as a possible loss, as it does an absence.
One with the retain flag enters however late, since it is still its topic's state.

| Option | Outcome |
|---|---|
| Ping once a message has held the reader up for 5 s | Released in `3b4e5495`. An independent tester (a model) gave the Body a little room twice a second. No single wait reached 5 s, and a message that was 30 s old entered as new. It also took stalled disks for a full Body. |
| Ping during every backlog | Not built. It would drop messages that a mere burst has delayed. |
| Hang up, since a broker keeps no such messages for a client that is away | Not built. Mosquitto then also keeps about a fifth as many of QoS 1. |

**Cost.** Behind such a backlog, even a refusal of under 2 s costs these messages.

**Tests.** `TestMessagesOfQoS0ThatWaitedBehindARefusedBacklogNeverEnter` and `TestMessagesOfQoS0ThatWaitedWhileRoomTrickledInNeverEnter`, which failed before. The first draft of the first failed with the fix too: its payloads were padded with spaces, which the input trims, so the Body never filled.
