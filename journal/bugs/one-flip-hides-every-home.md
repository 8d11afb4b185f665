# One home's flipped bit took away every home's sealed copy

**Found by** an independent tester (a model), on real hosts.

**How it showed.** Two homes shared a holder, and both were destroyed. One bit had flipped in the first's base. Its `backup` failed with "unexpected EOF", and the second's then said that there was no copy.

**Cause.** Damage sets a host's whole store aside, and counts on a refill, which a home that is gone cannot give. The reason was lost because the answer had already begun.

**Options,** all argued.

| Option | Verdict |
|---|---|
| Give up only the damaged share | The log's frames and Pebble's files are shared, and a compaction that meets the damage ends the store all the same. |
| Write every copy out as a file when the store is set aside | That needs the room again, just when all homes refill. |
| **Read the copy from the files that were set aside, when it is asked for** | Chosen |

**Fix.** `backup` falls back to the newest `damaged-*` that has the Body. That is opened read-only. The log's reader passes over damaged frames, and ends each Body's log before its own first damaged entry. A damaged journal of Pebble's is left out.
The copy is read once before the answer begins, so a failure has its reason.

**What remains.** Bytes that homes share still cost each of them: a frame's table ends the logs that have entries in that frame, and a table's index or Pebble's manifest can hide many bases. Each `backup` from such a folder reads its whole log. `TestAShareCanBeReadFromFilesWhoseSharedListIsDamaged` is marked to fail.

These ways to close that were argued, and none was built.

| Option | What stands in its way |
|---|---|
| Read the tables without the manifest | The bases are in Pebble's files of large values, which only the manifest ties to their tables. |
| Write the manifest twice | It would pass the marked test, and leave each table's index and each frame's table as they are. |
| Parity beside each of Pebble's files | It costs every host, and cannot cover the log, which is written in place. |
| Files of its own for each sealed copy | It is the whole fix. It needs a second store, and gives up the shared syncs by which one core holds 750 homes. |

**Tests.** `TestTheCoopMendsOneHomesDamageAndKeepsTheCopyOfAnotherThatIsGone` and `TestASoundShareCanBeReadFromFilesThatWereSetAside`.
