# A webhook that its device gave up overrode a later one

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** A host lost its peers just after one webhook. The device sent it `open`, gave up, and had `shut` saved at another host. When the cut healed, the variable became `open`.

**Cause.** A token's webhooks [share a sender](../webhooks.md#a-lasting-sender), which belonged to no caller. It asked whether a device had gone only as it took the value, and then sent it again under every new leader.

**Fix.** The shared sender counts as gone while any device with an unanswered value is. It then ends in place of sending again, and its other devices are told that their outcome is unknown.

**What failed at first.** `051fd8e7` asked only when the member found a leader, or the sender opened again. That passed a test with a short cut, but the tester's script still showed the bug.
In a longer cut the member refuses the value, and the sender offers it again once a leader is already there. Now each batch of an HTTP request asks first.

**Cost.** One device that gives up during a loss of the leader turns the waiting webhooks of its token into 504s.

**What is left.** A second independent tester (a model) showed it again, with a cut of under a second and a device that gave up within it. For that second a hang-up is taken for a device that has closed only its own half, and still waits.
A value that already lies in the socket to the leader cannot be called back either, so the leader would have to judge it. That has not been tried.

**Tests.** `TestAWebhookThatWasGivenUpAtACutOffHostStaysOut` failed before. `TestALaneThatWasJustAnsweredSendsNothingAgainForACallerThatHasGone` is marked to fail, and shows only the sender's part of what is left.
