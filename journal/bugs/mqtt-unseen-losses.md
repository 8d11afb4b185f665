# Some MQTT losses cannot be counted or seen (open)

**Found by** the project's own reasoning, before any tester.

**How it showed.** QoS 0 during an absence, and drops by a broker other than Mosquitto, are only possible losses. A topic that an ACL hides is not reported at
all.

**Cause.** The subscriber gets the same bytes whether or not anything was lost. See [the cases](../mqtt.md#what-nobody-can-know).

**Fix.** None is possible for a client. A broker's restart and bursts of any QoS are now reported.

**Cost.** None.

**Test.** `TestAMessageThatAnACLHidesIsReported` is an expected failure.
