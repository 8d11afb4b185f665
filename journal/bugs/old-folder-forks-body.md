# After a folder was moved, a start from the old one lost a value and forked the Body

**Found by** an independent tester (a model), on the core.

**How it showed.** With one of three holders away, another's folder was copied and the copy vouched for. It helped to save a value. Later the old folder started beside the holder that had been away, and the two went on without that value.
A snapshot from before a rename did the same.

**Cause.** A marker was named by the folder's path, and kept for each user. So it showed only that nothing had run *at that path* since, and the store took that to mean that nothing had run at all.

**Fix.** Each start leaves a note under the store's id, which other users can read if they know that id (`store/runs.go`). It names the files by their anchor's birth, which a rename or a snapshot keeps and a copy does not.
A start from the same files takes over the counts of their last marker, so the snapshot is behind. A vouch is noted too, and any other folder of that store then counts as a copy at its next start.
That covers a move to another user, a lone holder and `trust-reboots`. After a reboot the notes are gone, and the roll call takes over.

**What failed.** Tests that unpack one archive side by side put each other's copies in doubt, so `103abaa6` had copies of one original leave each other alone. It took the earlier copy to have the newer data.
An independent tester (a model), on disks and upgrades, showed that this holds only until the later copy saves a value: the earlier then served without it.
The exception is gone, and the owner's last vouch decides. The tests now give each unpacked archive its own markers, as if it were on a machine of its own.

| Option | Why it lost |
|---|---|
| One marker for each store id | A copy that was only opened, as by `recover`, would put its original behind, and nobody can vouch for that. An upgrade would also count as a reboot. |
| The vouched copy takes a new replica id | Only the copy and one other holder would save that change. The old folder and the absent holder would still be a majority of the holders that they know. |
| Notice by its access time that the folder was read | Small boards mount their cards with `noatime`, and every file backup would count. |

**A logout.** Another tester (a model) showed the same on one machine, when a second user vouches and then logs out. logind deletes that user's files in `/dev/shm`, the note among them, while the original's marker stays.
Each user's notes now include one empty file that others may write, and a vouch goes into all of those. logind goes by a file's owner, so the vouch lasts just as long as the marker that it contradicts.
Only a user who knows the store's id can find that file, and such a user could already leave a note. A shared `/tmp` or `/run/lock` would not do, since services often have the first to themselves, and only some systems let users write the second.

**What no design can catch.** A copy is vouched for on another machine, and its original starts again in the same boot of its own. Take holders A, B and C, and these two runs:

1. B's process is stopped, C is cut off, and then A dies. B starts again, and reaches C.
2. The same, but before A dies, B's folder is copied to another machine. The owner vouches for the copy, which saves a value with A, and then stops.

A copy writes nothing to its original, and nobody could reach B or C in between. So in both runs they have the same disks, the same memory and the same messages.
In the first they are a sound majority and must serve, and in the second they must not. The other place to decide is the vouch. But there, A and the copy see the same whether the original has been deleted or not, and if it has, the Body must go on.
Refusing every such vouch would leave `recover`, after which B and C serve the old Body without the new values all the same. So `vouch` and the manual say to delete the original.

**Cost.** An owner who vouches for a copy and then goes back to the original must have that refilled, or vouch again. A build from before this fix leaves no notes.

**Test.** `TestAFolderDoesNotCountOnceItsCopyWasVouchedFor`, `TestAVouchForACopyPutsItsOriginalInDoubt` and `TestASnapshotFromBeforeARenameIsBehind` fail without the notes.
`TestOfTwoCopiesOnlyTheLastThatWasVouchedForCounts` fails with the exception.
`TestAFolderDoesNotCountOnceItsCopyWasVouchedForOnAnotherMachine` is marked to fail, as `TestAFolderDoesNotCountOnceItsCopyWasVouchedForByAUserWhoLoggedOut` was before its fix.
