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

## One against another

With one holder against another and the third away, the Body reported that and went on with the leader's state, which is as likely wrong as right.

**Fix.** If no majority has decided within 2 s, the leader saves the disputed stretch in the log, reports it, and resigns. A later leader passes the log on, but starts no work, as it already does when holders differ before an upgrade.
So the log stands still, and each replica sums that stretch at its end. A third holder that returns and replays the log thus gives the deciding sum, and no restart forgets the dispute.
The leader starts work once nobody in reach differs, and either a majority agrees or nobody is missing.

A third holder that needs a copy of the state [is no witness](stand-in-outvotes-sound-holders.md). The owner then chooses, by stopping one side and vouching, or by `recover`.

| Option | Why it lost |
|---|---|
| Neither of the two leads | The third has the shortest log, so nobody could bring it up to date. |
| Keep the dispute in memory | Restarting both would end it, and a large state takes hours to come round to that stretch again. |

**Cost.** The Body stops even if its leader is the sound one. Inspections that raised a false alarm would now stop a Body whose third holder is away.

**Test.** `TestABodyStopsWhileItsOnlyTwoHoldersDiffer` was marked to fail. It and `TestADisputeIsReported` now keep enough log for the third holder to replay. Before, that holder was given a copy, and they passed only because a copy counted as a witness.

**Still open.** A review of the changed tests (by a model) played their former trigger, in which the third holder is too far behind to replay. The Body then stands still with all three up.
To keep the log for an absent holder could mend that, and has not been tried. `TestAThirdHolderThatIsFarBehindEndsADispute` is marked to fail.

An independent tester (a model) then emptied one side's disk and left its host running. The Body waited for it, it waited for a refill, and `vouch` did nothing, since that covered only silent members.
It now covers one that has lost its replica too (`TestAVouchEndsADisputeWithAHolderThatHasLostItsData`).

## A lone holder

Once the comparison read waiting values, a later tester (a model) spoiled 16 bytes of an output that nobody read. The Body's only holder found that within 12 s, and set its whole store aside.
A lone holder now reads nothing for a comparison, since it has nobody to compare with or to be mended by. `TestALoneHolderReadsNothingForAComparison` failed before.

**Closed.** What is left is a limit that no system could remove, so [the promises](../../docs/promises.md) state it, and it is no longer listed as a bug. Its marked test was deleted; `3b4e5495` has it.
