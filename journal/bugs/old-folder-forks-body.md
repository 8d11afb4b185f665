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

**What is left.** A copy that is vouched for on another machine, if its original starts again in the same boot of its own. The original and the absent holder then have the same disks and the same memory
as if the original's process had restarted and the third holder had died. No rule can stop one case and serve the other. Stopping both would make every restart of a process wait for a sleeping laptop,
and refusing the vouch would leave only `recover`, which takes the same word from the owner. So `vouch` and the manual say to delete the original.

Another tester (a model) showed the same on one machine, when a second user vouches and then logs out. logind deletes that user's files in `/dev/shm`, the note among them, while the original's marker stays.
That user can write neither to the original nor to its marker, and a service with a private `/tmp` would see no note there. No other place has been tried. So the advice to delete the original now holds for every copy.

**Cost.** An owner who vouches for a copy and then goes back to the original must have that refilled, or vouch again. A build from before this fix leaves no notes.

**Test.** `TestAFolderDoesNotCountOnceItsCopyWasVouchedFor`, `TestAVouchForACopyPutsItsOriginalInDoubt` and `TestASnapshotFromBeforeARenameIsBehind` fail without the notes.
`TestOfTwoCopiesOnlyTheLastThatWasVouchedForCounts` fails with the exception.
`TestAFolderDoesNotCountOnceItsCopyWasVouchedForOnAnotherMachine` and `TestAFolderDoesNotCountOnceItsCopyWasVouchedForByAUserWhoLoggedOut` are marked to fail.
