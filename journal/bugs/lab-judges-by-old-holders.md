# The fleet's lab judges a loss by holders that have since changed

**Found by** [the fleet of 12,000](../final-fleet.md#one-body-without-a-majority), where one Body seemed to save without a majority.

**Cause,** by that Body's logs. The lab asked for the holders 1.5 s before the loss, and they changed in between.

**Fix.** The lab still bars the Body from saving at once. If it saves anyway, the lab asks a survivor on each side. A side is excused only if it is a majority both by that member's status and by the last plan from before the loss's first fault.
Only that side's violations are taken back, and all other hosts stay barred from the original moment. Holders that were chosen afterwards excuse nothing, and without an answer the violations stand. The report counts such Bodies as `kept_majority`.

## The first fix could excuse a fork

An independent tester (a model) showed that `2be53ccd` was less strict than the checker that it replaced: when both sides of a split saved, two violations became none. The tester found the first three faults here, and a second reader the rest.

| Fault | Now |
|---|---|
| One side's majority erased the violations of both. | They are kept by host, and only the proven side's go. |
| The other side was barred anew, which excused its values in flight and gave its claims 5 s more. | The cut is narrowed, and never made again. |
| Plans were compared with the time of the cut, which is 100 ms or more after the loss. | They are compared with the loss's first fault, or with the schedule for a host on another machine. |
| The fleet's senders may go through any host, so in a split nobody knows which side saved. They were excused. | They are excused only if no other side is running. |
| A later cut of one side, which the other's status had proved, could be withdrawn in place of the first. | Only a cut of all hosts can be withdrawn. |
| A side with too few hosts to hold, or a plan without holders, could count as proof. | Neither does. |
| Withdrawn violations used up the five that are listed, so later ones were counted without their details. | Each host has its own five, which are given back. |

The time of the last fault was the other choice. An earlier fault of the same storm may already have taken the majority, so it would excuse plans from after that.

**Checked** on real hosts, with a lab that was altered to expect no majority after every first loss, and 13 Bodies of which 11 were hit. In a storm it withdrew 5 cuts and reported nothing. In a split it withdrew 5, and 34 violations stood, as they must when a save cannot be laid to one side.

**Left.**

- The lab errs towards a false alarm: in such a split, and when a change of holders ends before the loss but its plan is stamped after it. The event in the fleet may have been of the second kind. So if it comes back, read the logs. The whole fleet has not run since.
- The proof is the product's own word. A plan has the leader's stamp, which does not say when it was committed.

**Tests.** `TestOnlyHoldersFromBeforeALossExcuseItsSurvivors`, `TestALossCountsFromItsFirstFault`, `TestWithdrawingACutExcusesOnlyTheProvenSide`, `TestLoneSurvivorsAreExcusedWhatWentThroughAnyHost` and `TestASideTooSmallToHoldIsNeverExcused`.
