# A fresh command goes missing after an outage

This bug is open, and its test passed at the last release.

**How it showed.** `TestACommandsWaitBehindOtherClientsCountsTowardsItsExpiry` fails at 8bb8a3ab. Pictures take all of a host's credit while the Body has no majority. Once the Body is whole, a phone publishes "ring" and gets its acknowledgement, but the lock never receives it.

**Cause.** It has not been traced. One guess is that the stop of the phone's reader [counts toward the age](broker-outage-keeps-old-command.md#a-doubtful-age-counts-as-old) of the next message too, so that it expires.

**Test.** That test is marked, and otherwise unchanged.
