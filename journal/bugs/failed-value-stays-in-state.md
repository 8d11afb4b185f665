# A value that failed at the limit of timers stayed in the state

**Found by** an independent tester (a model), on the language.

**How it showed.** With a component at its limit of timers and its calls made apart, 100 went to `errors`, and the next value gave a total of 101.

**Cause.** An errand makes many calls, each on the state that the last one left. The limit was met only when the loop carried a result out, and it
then went on to the later results, which had seen the undone change.

**Fix.** If a result fails only as it is carried out, the rest are dropped, and their calls made again. Counting timers in the errand would have been
a second copy of the rule, and covered only this limit.

**Cost.** At the limit, an errand's later calls are wasted.

**Test.** `TestACallApartThatFailsAtTheLimitOfTimersLeavesNoState`, which gave 101, 202, … before.
