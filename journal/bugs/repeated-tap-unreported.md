# The page dropped a quick second tap without a word

**Found by** an independent tester (a model), as a lead on the page.

**How it showed.** The same value twice within 500 ms was saved once, and the page said only "Saved".

**Cause.** The second tap is [taken for a bounce](card-sends-twice.md), which nothing showed.

**Fix.** The outcome adds "only once", and the manual has the rule. Sending both would bring the double click back.

**Cost.** None.

**Test.** `TestThePageSendsOnceForADoubleClickAndMeasuresSlowRates`, which failed before.
