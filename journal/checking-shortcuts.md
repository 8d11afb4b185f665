# Checking the shortcuts

**Each shortcut that restates a rule has a test that runs with it and without it. Altered records go through a real ledger, and CI also runs the core as a 32-bit build.**

## The problem

A review of the code (by a model) found no fault in three shortcuts, but noted that only comments kept each equal to the plain way.
It also noted that a leader judges a record without storing it, so a record that upsets the ledger would do so after the commit, on every holder.
And CI built for ARM without running anything, so the arm64 assembly had no test, and nor had any code with a 32-bit `int`.

## What now checks them

| What | Test | What it compares |
|---|---|---|
| An entry leaves out [spent values](spent-values.md) | `TestAnEntryWithoutItsSpentValuesLeavesTheSameState`, `TestWhatALeaderAcceptsNoHolderStumblesOver` | All that two ledgers hold, of which one got whole entries |
| A runner takes over its forerunner's state | `TestStateThatIsTakenOverChangesNoResult` | The outputs, with and without it, against sums worked out in the test |
| [A plan is put off](idle-plans.md) | `TestASecondLossDoesNotWaitForAPlanThatWasPutOff` | Each seed on shared and unshared hosts, by the simulator's checker. The timing differs, so the two runs cannot be compared value by value. |

`TestWhatALeaderAcceptsNoHolderStumblesOver` replays each stored log to a random place. From there it changes one number in each record, and gives the ledgers whatever a leader accepts.
The ledgers must not panic, reject a record or differ, and a checkpoint must keep everything. `FuzzRecord` starts from a small program and five records, so it seldom reaches traces, handovers or the broker.

## What they found

Nothing. With `-alterations 60`, thirty times CI's number, the test passed. It failed as it should when spent values included those that still wait, and when traces did not check their notes.
It passed when spent values included those of a tapped stream, so that rule rests on the first test in the table. The logs are of versions 3 and 4, so fields of version 5 are not altered.

The short tests of the core, the language, the client and the host passed with `GOARCH=386`, after one constant in a test was given a type. CI runs those that keep no real time.
The packages with assembly or close to it passed under an arm64 emulator.

No shortcut was deleted, since each can be checked.
