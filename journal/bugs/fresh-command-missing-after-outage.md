# A fresh command expires just after an outage

This bug is open. The last release delivered the command.

**How it showed.** `TestACommandsWaitBehindOtherClientsCountsTowardsItsExpiry` failed at 8bb8a3ab, always under the race detector and at times without it. Once the Body was whole again, a phone published "ring". The broker dropped it, and reported a wait of 6.25 s in four runs of four.

**Cause.** The phone's reader was still waiting for credit. What it then finds in its socket may have come at any time since it stopped, and [so counts as old](broker-outage-keeps-old-command.md#a-doubtful-age-counts-as-old).

**Wrong guess.** The test was first marked as failing every time. It passes when the reader resumes before the phone sends.

**Test.** That test is about the old command, so its phone now waits for an acknowledgement before it rings. It passed eight runs of eight under the detector. No test is marked for the fresh command yet.
