# The fleet's lab judges a loss by holders that have since changed

**Found by** [the fleet of 12,000](../final-fleet.md#one-body-without-a-majority), where one Body seemed to save without a majority.

**Cause,** by that Body's logs. The lab asked for the holders 1.5 s before the loss, and they changed in between.

**Fix.** The lab still bars the Body from saving at once. If it saves anyway, the lab asks a survivor. It takes the violations back only if the survivors are a majority both by that member's status and by the last plan from before the loss.
Holders that were chosen afterwards excuse nothing, and without an answer the violations stand. The report counts such Bodies as `kept_majority`.

**Checked** on real hosts, with a lab that was altered to expect no majority after every first loss. Of 13 Bodies, it took its mistake back for 9, and the other 4 saved nothing.

**Left.** The whole fleet has not run since, so the event itself has not been seen again. If it comes back, it is a fork.

**Tests.** `TestOnlyHoldersFromBeforeALossExcuseItsSurvivors` and `TestWithdrawingACutLeavesTheViolationsOfEarlierOnes`.
