# Some MQTT losses cannot be counted or seen

**Found by** the project's own reasoning, before any tester.

**How it showed.** QoS 0 during an absence, and drops by a broker other than Mosquitto, are only possible losses. A topic that an ACL hides is not reported at
all.

**Cause.** The subscriber gets the same bytes whether or not anything was lost. See [the cases](../mqtt.md#what-nobody-can-know).

**Fix.** None is possible for a client. A broker's restart and bursts of any QoS are now reported.

**Proof for the ACL.** A bare client subscribed to `a` and `b` on Mosquitto 2.0.11, twice. First an `acl_file` hid `b`, which had a retained message and got two more between two on `a`.
Then `b` was allowed and quiet. Both connections got the same 36 bytes: both subscriptions granted, and `a` numbered 1 and 2. So whatever reports the first also reports every quiet topic.
Only a message of its own on the topic would tell them apart, and that would reach the devices and other readers as a true one. A broker that refuses the subscription is reported.

**Cost.** None.

**Test.** `TestATopicThatAnACLHidesDoesNotDisturbTheOthers` and `TestWhatCannotBeSeenIsAPossibleLoss`. A marked test that demanded a report is gone, since by the proof above none can pass it.
