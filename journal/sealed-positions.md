# Sealed positions

**The decision.** A blind holder always has the program and state of one position of the log, and keeps them until it has those of a later one. A restore can end at the last such position, and lists what it leaves out. It [asks first](#who-chooses), unless the end of the log has all that is to be had.

## The problem

Entries are small, and reach the holder long before their blobs do. The leader dropped a blob once the holder's log had passed its last use, and gave up sending one that had been replaced.
So under a large state that kept changing, no position was ever whole, and the restore [deleted the state](bugs/sealed-copy-drops-large-state.md). During a large deploy it [gave nothing at all](bugs/sealed-copy-lacks-program.md).

## The leader

| Rule | Why |
|---|---|
| It picks a position as its *goal*, pins that one's blobs on its own disk, and sends them to the end. | Otherwise a state that changes faster than the uplink never arrives. |
| A former program or key of state is dropped only once a later goal has been reached. | A new leader need not know which position was whole: it keeps all that is there until its own first goal. |
| A base waits for the blobs of its own position, unless it is the disk's first. | It replaces all earlier positions. |
| Nothing is dropped while the program is missing. | The restore then ends before that deploy, and needs the values that waited there. |
| A goal is given up if the present state lacks only some of the same blobs. | The holder may have no room for a state that the owner has since cleared. |

A goal leaves out waiting values. Each stands alone, and is kept from when it arrives until the holder's log has consumed it. With them in the goal, a table would wait behind hours of a camera's pictures, and the leader would keep and send pictures that had long been read.

**Cost.** A holder that is too far behind for the log counts again only once it has the large state and the program, and not just the base. The leader's disk keeps one goal's blobs past their use, and the holder's keeps the forms that arrive during one goal.

## The restore

The second option was only argued. The third was built first (`f3da4e88`), and lost.

| Option | Verdict |
|---|---|
| **End at the last whole position** | Chosen, as `--prefer state`. It is one true moment. It leaves out small values that the former restore kept, for as long as the blobs trail, and `errors` counts them. |
| Skip the steps that name missing blobs, and let the new Body compute them again | It would lose nothing. But an entry leaves out the values that its own steps [have consumed](spent-values.md), so those are not in the log. |
| Apply all, and take each large key back to its last form that is there | We chose it since it never gives less than before. That was a wrong guess: an older state beside later outputs [emits values again](bugs/restored-state-emits-twice.md), which is a wrong answer and not just a loss. |

A first pass applies the whole log, and counts the keys of state whose blobs are missing. If the end is not whole, a second pass stops at the last position that is. `errors` gives the time that is left out, whether a deploy was in it, and the count of values for each input and source.

A copy may have no whole position, if its first base is still being filled, a file has rotted, or `78350ae1` supplied it. `--prefer state` then ends at the last position with the program and the fewest missing keys, and drops those with a report, as that release did (`TestACopyWithNoWholePositionGivesTheOneThatLacksLeast`).

**Cost.** A large value that waited at the position may be missing, also because the holder dropped it once its log had consumed it. It is reported as lost.
A copy that `78350ae1` supplied keeps no earlier forms, so its last whole position can be as old as its base. A copy that is not whole at its end is read once more.

The copy's format is unchanged. `recover` reads the file once more, to learn its blobs' names before it applies the entries. It also says the time of the last record, for any backup.

## Who chooses

At first every restore went back like that. We had thought only of a table whose newest form trails by seconds. But a key that is written once and never arrives, or rots, is absent from every earlier position too, so going back gained nothing and [cost all that followed](bugs/missing-key-rewinds-the-restore.md).

| Default, all argued but the last two | Verdict |
|---|---|
| Go back, and name a flag for the end | It loses small values that `78350ae1` restored, and a warning after the fact is easily missed. |
| Go to the end, and name a flag for going back | It loses no more than that release, but deletes a whole table to keep its last few seconds. |
| Go back only by some seconds, or if more bytes are gained than lost | A guess: only the owner knows whether the table or the alarm's last setting matters. |
| Take back only the parts of the program that the missing key touches | It would keep both where they are unconnected. But one step or wave covers several components, and a deploy all of them, so two ledgers would have to be merged. A shared input would still need the choice. |
| Go to the end if no missing key has an earlier form in the copy, and otherwise refuse until told | Built, and it lost: a state can [move to a new key](bugs/moved-state-is-dropped-unasked.md). |
| **Refuse until told, whenever the two differ** | Chosen. No default drops anything that the copy has. |

The refusal gives both times and the components, and either answer leaves a report that names the other. The file is unchanged, so the owner can try both.

**Cost.** A script that restores the copy of a home with a large state in flight needs `--prefer`, and a refusal has read the copy once in vain. `--prefer state` takes the fewest missing keys, so if a key has rotted it goes back to before that key was written, even when a table that began later is what the owner wanted.

## Evidence

`bodylab sim --story sealed-copy-restores` rewrites 160 KiB of state a second behind an uplink of 80, among large deploys, bases and killed hosts. About once a second it restores the holder's disk, and answers `state` if it is asked.
Each restore must have the program, and the pages of one and the same beat, none older than in an earlier restore. At the end the copy must advance. It found three faults in our first design, in 17 of 300 seeds:

- We kept only the goals' blobs. A form that had arrived between two goals was dropped, so the copy went back in time. The simpler rule above replaced those sets.
- The leader's order to give up a blob could cross that blob's last piece. From version 7, such an order spares a file that is whole.
- A blob that a restart had broken off [starved](bugs/resumed-blob-starves.md), which was an older bug.

**The release fails it.** `78350ae1` cannot read a stopped disk, so there the check took its copies from the running holder, and gave no preference. All of seeds 1 to 100 failed: 90 with pages and a count that the home never had together, 8 with a page older than in an earlier restore, and 2 with no program.

On `5a557bf3`, seeds 501 to 2,500 passed.
On `8a7aacf6`, 10,999 of the seeds 10,001 to 21,000 passed, and no restore failed. Seed 19,673 was ended by the search for secrets, which found the five bytes `host4` amid the ciphertext of a sealed blob.
That is chance, and the search was left as it is.
On `02443bf4`, seeds 21,001 to 21,800 passed.
