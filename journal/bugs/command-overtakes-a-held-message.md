# A command overtakes a message that its client holds

**Found by** an independent tester (a model), with Paho. It was a regression of [the fix for late releases](release-carries-out-expired-command.md), and was never released.

**How it showed.** A pump that subscribed at QoS 2 was sent OFF without an expiry and then ON with one, and acted on ON first. With one `mqtt_out` that retains, it got a fresh OFF and then the stale ON. Neither needed a fault, and nothing was reported.

**Cause.** A command at QoS 2 now goes at QoS 1, so the client acts on it at once. The earlier message went at QoS 2, and the client held it until its PUBREL. The packets were in order, but the actions were not.

**Fix.** Such a command waits in the session's queue, where it can still expire, until each earlier message at QoS 2 has been released (`wouldOvertake`).

**Cost.** It waits for a round trip and a commit if it follows such a message closely. While any delivery is unconfirmed, each such command reads the session's window once.

**Test.** `TestACommandAtQoS2WaitsForTheReleaseOfEarlierMessages` failed before.
