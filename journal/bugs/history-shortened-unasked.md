# A deploy shortened a history without asking

**Found by** a script that edited a running program, before the block was released.

**How it showed.** A deploy that changed `keep` from `30d` to `30m`, or lowered `quota`, said only that the block was edited. In one run, 652 of 20,000 values were left.

**Cause.** The block drops its own data, so the judge saw no state discarded.

**Fix.** The shape has the block's keep and quota, and the judge lists a shorter keep, or a quota below what is stored, among a deploy's discards. It does the same for an output's `keep`.

**Test.** `TestADeployAsksBeforeItShortensAHistory`.

**A quota just above the size.** An independent tester (a model), on histories, lost 1,920 values to a quota that was 5% above what `show` gave. The judge goes by the stored bytes, but the history sweeps by a tally that counts each open run at its largest.
The leader now also asks if the quota is under the most that the tally can be. The judge is unchanged, since old records must keep their verdicts. The cost is a needless question for a quota that only just fits. `TestNoQuotaThatADeployTakesUnaskedDropsAValue` shows it.
