# Harmless restarts erased the report of lost readings

**Found by** an independent tester (a model).

**How it showed.** A board with a sensor was cut off, and a laptop with 50 other sensors was restarted 21 times. When the board returned, over 30 readings were missing, and `losses` said that nothing was lost.

**Cause.** The ledger kept 1,000 reports and dropped the oldest. Every stop of a source adds one, which kept its place even once it was known to be no loss. The board's count was then rejected.
More than 1,000 certain losses pushed each other out too, and one plan for a program with more than 1,000 sources dropped its own reports.

**Fix.** From the record `KeepReports` on, nothing that the owner has yet to see is dropped. The list has room for 1,000 reports and one for each component. Reports that can tell nothing more go first.
After those go the oldest of the host that has most, and what they said is added to a sum for their source, which `losses` and `health` show until `dismiss`.

| Option | Why not |
|---|---|
| Only drop cleared reports first | A host that crashes again and again leaves reports that are never cleared. |
| Let the returning host give the whole report | It does not know whether its last batch was saved. Only the ledger's report says where the loss begins. |
| No bound | The list is in every checkpoint. |

**The other bounded lists.** Doubts stop effects at their bound, and troubles are summed up past 32 of a kind, so neither drops any. But `settle` looked a stuck value up among those troubles, and so refused that of a 33rd stuck effect. It now has the whole list.
The error stream [dropped values](errors-drops-values.md).

**Cost.** A report that has been summed up stays possible, even if its host could later count it. That takes a host with more open reports than any other.

**Test.** `TestNoNumberOfOtherReportsErasesALoss`, which fails without the record.
