# Holders could have different contents unnoticed, and an overruled copy was overwritten

**Found by** reviews of the journal and of the code (by models).

**How it showed.** In the simulator, a holder that is given a key which no record wrote stays a holder for good. No fault that does this in the product is known. A holder that was found to differ was refilled, even if the two that outvoted it were the wrong ones.

**Cause.** The [sum in plans and audits](../accord.md) covers only what verdicts depend on, which is counts and cursors.

**Fix.** From version 5, the audit of each busy minute names a place in the state. Every replica freezes its keys at that record, sums the next 8 MiB off the loop, and announces the result.
That covers components' state and timers, shelved senders, the broker's tables and the program, whether they are in memory, in pages or under single keys. A replica dissents once a majority of holders has another sum, even if it leads.
The host writes an overruled copy out as a backup before it lets the refill begin, and leaves the copy alone if there is no room for that.

| Option | Why it lost |
|---|---|
| A running sum of the writes | Every replica is given the same writes. The fault to catch is in what becomes of them. |
| Sum all of the state at each audit | That is 4 GiB a minute at the limit. |
| Put the leader's sum in the log | It would have to read the state on the loop, and one wrong leader would stop two sound holders. |

**What is left.** A state of 4 GiB takes at least 512 busy minutes to go round, and a holder works with its wrong contents until it is found.
Values' times and origins are not summed, nor are values in doubt.

**Cost.** Each replica reads up to 8 MiB in a busy minute. A kept copy takes as much room as a backup, and its member starts only once it is written.

**Test.** The story `wrong-contents` and `TestAnOverruledCopyIsKept` fail without the comparison and without the copy. `TestAnInspectionDoesNotDependOnHowStateIsStored` and `TestInspectionsReachEveryKeyOfALargeState` check the sum.

**A second fix** adds waiting values. They are summed one by one, since each replica's checkpoints gather them into other chunks. A pass over a stream ends at the value that was last when it began, or a busy output would keep the audits to itself.
To look for false alarms, 500 seeds of the simulator ran with an audit every 300 ms and a panic at any difference. Only the story that plants one tripped it.
`TestAnInspectionTellsHoldersWhoseWaitingValuesDiffer` failed before, and `TestAnInspectionDoesNotDependOnHowValuesAreStored` checks the sum.

**Still open.** With one holder against another and the third away, the Body goes on with the leader's state. That stretch is compared each minute until a majority decides, and the leader reports the dispute in `errors` (`TestADisputeIsReported`).
Stopping there has not been built. A third holder that has slept for long can only be given a copy of one side, so it could not end the stop, and only `recover` would be left. `TestABodyStopsWhileItsOnlyTwoHoldersDiffer` is marked to fail.

## A lone holder

Once the comparison read waiting values, a later tester (a model) spoiled 16 bytes of an output that nobody read. The Body's only holder found that within 12 s, and set its whole store aside.
A lone holder now reads nothing for a comparison, since it has nobody to compare with or to be mended by. `TestALoneHolderReadsNothingForAComparison` failed before.
