# A store on a full disk never opened again

**Found by** independent testers (models), on disks and on shared hosts, as the end of every bug that filled a disk.

**How it showed.** With 0 bytes free and the reserve used up, each start failed, and nothing in the folder could be deleted safely. After an upgrade the host could not even write its settings.

**Cause.** Pebble turns its journals into tables before it takes a deletion. A store that did open was ended again by the first checkpoint or compaction that did not fit.

**Fix.** With under 16 MiB free, the store is first opened without writing, and checked (`store/scavenge.go`). Then it deletes leftovers, cuts log segments at their last frame,
and writes them anew without the entries that were trimmed. If that is too little, it deletes large values that were never whole, and empties the files that only half a copy, half a recovery or deleted keys refer to.
Once open, a checkpoint that cannot fit is put off, since the log has it, and the log tolerates less waste.

Four disks of 200 MiB that `e2db8f3` had filled were tried: with large values, with 90 Bodies, by `recover`, and by catching up. Each opened, gave its values, and came back to over 110 MiB free.

**What failed.** Deleting leftovers alone freed under 100 KiB. Copying the log forward stopped at the first segment whose needed part did not fit. Holes cannot be punched in a frame, whose every entry is checked at each start.

**What is left.** A disk on which every byte is needed has no room for an acknowledgement, and something else on it must go.

**Cost.** Such a start may read the whole state once.

**Test.** `TestAStoreOpensOnADiskWithNoByteFree`.
A reviewer suspected that entries are emptied before the frame that trims them is synced. They are not, since opening the log syncs it:
`TestAPowerCutWhileSegmentsAreThinnedEmptiesNoEntryThatIsRetained` passes, and fails without that sync.

**A second fix.** The reserve was claimed only by a checkpoint that found under 1 GiB free. So a quiet Body had none when another program filled a roomy disk, and its store could not open. It is now claimed on any disk that has room for it, which costs 16 MiB.
`TestAStoreOpensOnARoomyDiskThatWasFilledAtOnce` failed before.

**Still open.** If something else goes on taking whatever a start frees, the reserve is soon gone, and the store does not open. Giving it back in pieces would only put that off by a few starts, and leave each less room to compact in.
Only a store that writes in place could go on, and Pebble does not. `TestAStoreThatNeedsEveryByteTakesTheRecordThatWouldFreeSome` is marked to fail.

## Half a copy in tables

From `3d21f0ac` on, a copy's sorted rows went straight into tables, and a start emptied only files of large values. So half a copy gave no room back, and a store whose reserve was spent did not open beside it.
The test above missed that, because the same commit reversed its rows to keep them in the journal. An independent tester (a model) found it.

**Fix.** A start also replaces each table whose keys are all scraps by a table without keys (`store/hollow_tables.go`). That frees half a copy of small values too, which no release did.
The table is renamed first, then cut, and then replaced, and any later start finishes that. Compactions wait until the scraps are deleted, since one could otherwise remove the only sign that the copy has gaps.

| Option | Why not, on paper |
|---|---|
| Cut the table to nothing, as a file of values is | Pebble reads every table for its statistics. To show it an empty one instead would hide a table that damage has cut. |
| Ingest large values as files of their own | Pebble 2.1 cannot. |
| Excise the range | That needs a store that is open for writing, which is what lacks room. |
| A table with a hole, of the same length | It would keep Pebble's check of sizes, but frees nothing on exFAT. |

**What failed.** Pebble's check of sizes must be off beside such a table, so the store makes its own. The first version ignored the error of `SSTables`, which a comment elsewhere said could not come, and so opened with a table missing. The test of damage caught that.

**Going back.** `3b4e5495` takes such a table for damage, so at first a host could not go back until a compaction had removed it. An independent tester (a model) opened five stages of such a start with that release's store.
It set the whole store aside after `MakeRoom`, and after an opening that was closed at once, but not after 3 s of running. A failed trial goes back by itself, and the store may have another Body's only copy.
So tables are emptied only once one of the host's Bodies is at version 6. Until then a copy goes through the journal, as in that release, and is as slow as it was there. Without that second gate, a store at version 5 did not open beside half a copy.
A higher format in the manifest would have made the release refuse instead. On paper, that needs room before any is freed, and replaces the file whose birth shows that the store is no copy.

**Tests.** `TestAStoreWhoseReserveIsSpentOpensBesideHalfACopy` and `TestNoTableIsEmptiedWhileAHostCanGoBack` failed before. Others cut the power before each write of such a start, and damage each table beside the emptied ones.
