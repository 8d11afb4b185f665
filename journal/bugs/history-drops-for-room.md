# A history dropped saved values while one holder was short of room

**Found by** a review of the known limits (by a model).

**How it showed.** One holder's nearly full disk, or its lowered allowance, fixed each history at its size. New values then pushed out old ones that were within `keep` and `quota`, or were skipped, and summaries lacked those without a mark. A holder that never returned kept that up.

**Cause.** That was [chosen](../history.md#when-a-holder-is-short-of-room) so that a history would never block an input. It traded saved data for availability, unasked.

**Fix.** A history drops only by `keep` and `quota`, and its ceiling is gone. A disk that a majority can do without does not limit histories: if it fills, that is the fault of one holder. Toward an allowance, or the room of a majority, a history counts like any state, and the inputs that feed it are refused with the reason.
Other inputs keep room to pass values through. The trouble `capped` is now the warning that comes first.

Skipping new values and marking the gap was rejected, since the sender has been told that they are saved. Pausing the history was rejected, since its values could then not expire.

**Cost.** When a majority has no room, or an allowance is reached, rules that share an input with a history stop [again](history-fills-a-lowered-share.md), until the owner makes room or lowers the quota. One short holder can fill up sooner.
Summaries that an earlier release spoiled stay unmarked, since it did not save when it skipped.

**The last value.** Inputs were refused only once the Body was full, so a history passed an allowance by one value, and kept it. A send to an input that feeds a history is now refused if it may not fit.
Sends of up to a 64th of the allowance are exempt, or a Body would stop just short of its limit, and never report that it is `full`. The cost is that a large value is judged before it is compressed or reduced, so one that would have fitted can be refused.

**Still open.** An allowance is no exact bound. A backlog can pass it by one value, other branches by a quarter, and a component can enlarge a value that fitted.
The same refusal on every input would stop large values that only pass through, and those that replace a kept one. `TestAValueThatIsLargerThanAShareOfDiskDoesNotWaitInIt` is marked to fail.

**Test.** `TestOneShortHolderCostsAHistoryNothing`, `TestAHistoryKeepsAllAndStaysWithinAShareThatIsLoweredLater` and `TestAHistoryOnAFullDiskDropsNothingAndBlocksNoOtherInput` play the faults of the three tests that required the drops, and count every value.

The test of a lowered share had lost its upper bound in this fix, which a review of the changed tests (by a model) noticed. `TestAHistoryThatIsSentMoreThanItsShareStaysWithinIt` has it again, and failed until the last value was refused: the history kept 22,585 bytes too many.
