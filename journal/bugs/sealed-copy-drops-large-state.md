# A sealed copy lacked all of a large state that kept changing

**Found by** an independent tester (a model), on real hosts.

**How it showed.** A fold's table of 800 KB gained an entry a second, over an uplink of 4 Mbit/s. The restored table was empty, though the holder had had it whole 12 s before.

**Cause.** Each form of the table is a new blob, which trails its entry. The leader had the earlier one dropped once the holder's log had passed it, and gave up sending each as soon as it had a successor. The restore then deleted the key.

**Fix.** The leader sends the state of one position to its end, and the holder keeps all earlier forms until then. With `--prefer state`, which it asks about, the restore ends at the last position whose state has arrived, and reports what it leaves out. [Sealed positions](../sealed-positions.md) has the design.

**Test.** `TestTheSealedCopyRestoresAtEveryMoment` fails with "page 0 is restored as of beat 0" with the former leader, and also with the former restore.
