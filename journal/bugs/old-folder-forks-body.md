# After a folder was moved, a start from the old one lost a value and forked the Body

**Found by** an independent tester (a model), on the core.

**How it showed.** With one of three holders away, another's folder was copied and the copy vouched for. It helped to save a value. Later the old folder started beside the holder that had been away, and the two went on without that value.
A snapshot from before a rename did the same.

**Cause.** A marker was named by the folder's path, and kept for each user. So it showed only that nothing had run *at that path* since, and the store took that to mean that nothing had run at all.

**A first fix.** Each start leaves a note under the store's id, which other users can read if they know that id (`store/runs.go`). It names the files by their anchor's birth, which a rename or a snapshot keeps and a copy does not.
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

**What no note can catch.** A copy is vouched for on another machine, and its original starts again in the same boot of its own. Take holders A, B and C, and these two runs:

1. B's process is stopped, C is cut off, and then A dies. B starts again, and reaches C.
2. The same, but before A dies, B's folder is copied to another machine. The owner vouches for the copy, which saves a value with A, and then stops.

B and C have the same disks, memory and messages in both. In the first they must serve, and in the second they must not. We took that as proof that nothing could be done, and told the owner to delete the original.
The wrong guess was that the vouch had to exist.

## The fix: no vouch for a copy

A copy needs a vouch only if the sound holders in reach are no majority, since a majority refills it. But then the original and the absent holders, who cannot hear of the vouch, are a majority.
So the vouch was always needless or unsafe, and it is gone, together with the notes of vouches and the file that any user could write. etcd likewise gives a restored member new ids.

Files that changed in place after a crash, as under `chown`, have no original elsewhere, and can still be vouched for. The store tells the two apart in the number that it already redrew at every doubt:
a change in place keeps its low half (`disk.Lineage.Touch`). So the log stores nothing new, a later change of owner cannot turn a copy into an original, and a doubt that an earlier release raised counts as a copy.
The manifest also notes the anchor's birth, since a copy on a fresh filesystem can come by the same inode number.

| Option | Why it lost |
|---|---|
| Keep the vouch for a lone holder | Its original would run as a second Body with the same identity, and neither side would know. |
| Ask the owner to confirm that the original is deleted | The manual already did, and the fork needs only one mistake. |

**Cost.** The card of a dead lone holder needs `recover --yes --keep-devices` in its new machine, which gives the Body a new identity. So does a lone holder whose hardware only seems to have changed, and FAT can no longer be used.
Tests that start from archives need the lab condition `unpacked`.

**Test.** `TestACopySavesNothingThatItsOriginalCouldLose` replaces a marked test that showed the fork, and two that relied on the notes. `TestACopyIsRefilledOnceTheAbsentHolderIsBack` and `TestACopyOfALoneHolderGoesOnOnlyAsANewBody` take the two ways on.
`TestACopyNeverPassesForItsOriginal` and `TestOnlyFilesThatChangedInPlaceCanBeVouchedFor` are for the store, and `TestASnapshotFromBeforeARenameIsBehind` for the notes that remain.
