# A second deploy made a waiting component lose its present value

**Found by** an independent tester (a model), on live edits and timers; the journal had admitted a relative.

**How it showed.** A summing fold was added while its host was away, and its output got 5. After an unrelated deploy the totals went 5, 1. A kept
component lost an owed action in the same way, if a newer value was queued.

**Cause.** Each deploy replaced the picture. A component that was still new was owed nothing, and a value that had been overtaken was no longer in the
picture at all.

**Fix.** A plan carries the earlier picture for each component that has yet to run, if the deploy keeps the types and links of all that its values come from or
through (`handover/owed.go`). The queued values then follow it as they would have. The component itself may be rewired or retyped: it stays owed what it was on each connection that it keeps.
One on the way that has no state and had one source may be rewired too: the picture keeps its former link (`Former`), and runs the present component on that.

**What failed.** Marking the connection as owed, with the new picture, gives the newest value and then the queued older ones. It remains the fallback
where nothing is queued.

**Cost.** A plan holds up to four earlier pictures. One cannot be carried past a component on the way that is removed or retyped, or is rewired and has state or several sources, since the old one is
no longer built. That is open: `TestPresentValuesStayOwedThroughARemovalOnTheirWay` shows it. Closing it needs the deploying host, which still has the old components, to work the values out and send them with the deploy.

**Test.** `TestPresentValuesStayOwedThroughOtherDeploys`, `TestPresentValuesStayOwedThroughARewiringOfTheirReader` and `TestPresentValuesStayOwedThroughARewiringOnTheirWay`, which failed before.
