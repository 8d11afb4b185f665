# A nearly flat chart froze the page

**Found by** an independent tester (a model), on the page in a real browser.

**How it showed.** Means of 1 and 0.99999994, or a meter's steady 3.4e38, blocked the page for seconds at each refresh, until an array grew too long.

**Cause.** The chart library finds an axis's ticks by adding a step and rounding. With such numbers that made no progress.

**Fix.** The page works the ticks out itself, from their count, which is bounded. It draws a line as flat if the axis could not tell its ends apart.
A first draft only widened ranges under a billionth of their values. That cured the huge numbers, and would have missed the second case, which the tester found meanwhile. It was never committed by itself.

**Cost.** None.

**Test.** `TestAChartDrawsNumbersThatAreHugeOrHardlyDiffer`.
