# A sealed copy without a seat stopped its home

**Found by** an independent tester (a model), who tested [the fix that always keeps the copy](change-deletes-the-sealed-copy.md). No release had it.

**How it showed.** A home of three hosts with ample room refused 1,190 of 1,300 values once something else had left the co-op's disk 100 MiB. Another, with 43 MiB of backlog and a co-op that allowed 100 MiB, refused every input as soon as its hosts were upgraded, and went on refusing after `coop expel`.

**Cause.** Every replica bounds the Body, and the fix gave a replica to remote holders that had had none. We had seen that `allow disk` would bound such homes, and wrote it down as a cost. We missed the disk's free room, and that the steward admitted a blind host at five eighths of its share while the limit held it to five sixteenths.

| Option | Why it lost or won |
|---|---|
| Keep the bound, and only make the two fractions agree | A full disk at the co-op would stop every home that it serves, including those that need nothing from it. |
| Drop the replica when it has no room | That deletes the last copy, which is the first bug again. |
| Let the co-op refuse appends past its share | A co-op of the last release would not, and its homes would fill its disk. |
| **The leader pauses the copy** | It needs nothing of the co-op, and also serves for an unconfirmed holder. |

**Fix.** `View.DoesWithout` names a blind replica that has no seat, in a Body that is not held to one. It sets no bound. While the Body stores more than it has room for, `Steward.Pauses` withholds entries, bases and blobs from it, and it is not seated. It keeps what it has, still hears heartbeats and views, and catches up when there is room. `status` shows the copy as behind and its disk as too small.

The archive of programs still goes by every replica's share, because that is replicated state, which the last release must compute alike.

**Cost.** A home that outgrows its standby copy has an older copy until the owner acts, and only `status` says so.

**Two gaps in the first pause.** Another tester restarted the co-op or the leader, and the copy then took 30 MB past an allowance of 8 MiB: the pause was known only from the co-op's greeting, after a review. It now goes by the share in the log too, lasts while the co-op is away, holds until a new leader's first review, and ends an upload that is under way.
The pause of an unconfirmed holder also ended whenever no confirmed member was up, since a suspension does. It now lasts until `keep`. `TestAPauseOutlastsTheAbsenceOfThoseWhoKnewItsReason` failed in these three ways.

**A burst outran the pause,** since the steward reviews once a second. On loopback, 90 MB at once took a co-op that allowed 32 MiB to 75 and 91 MiB.
Now [the log has a bound of its own](sealed-copy-outgrows-its-disk.md#the-log), no base is begun that such a copy has no room for, and each reservation of a large value brings a review.
`TestABurstDoesNotTakeACopyWithoutASeatPastItsAllowance` depends on timing. Before, its small values failed it with 33 MiB in the one run, and its large ones passed.

**Test.** `TestACopyWithoutASeatFallsBehindWhileItHasNoRoom`. Without the fix its `send` is refused.

**One answer for the pause** was considered, and not built. The steward would need the Body's present size, which takes a walk over every stream, for each append. And a paused copy cannot simply count as out of reach, since [its keys must still be wrapped again](new-key-never-opens-the-copy.md).
