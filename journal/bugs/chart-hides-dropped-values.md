# A chart said that nothing had come, when its values were only no longer kept

**Found by** an independent tester (a model), on the page in a real browser.

**How it showed.** Just after 8,001 values into a small quota, the day's chart said "Nothing in the last day". The week's chart had them all.

**Cause.** Steps of under an hour are made from the values themselves. The page ignored the answer's `kept_since`.

**Fix.** If an answer lacks something, the host asks again with the steps of the next summaries. The caption says so if those lack something too.

**Cost.** Such a chart takes two queries, and is coarser throughout.

**Test.** `TestAChartFallsBackOnSummariesOfValuesThatAreNoLongerKept`. `TestAChartSaysThatEvenItsSummariesAreNoLongerKept` checks the caption.
