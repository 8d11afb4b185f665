# Backlogs that had been read stayed on the disk

**Found by** an independent tester (a model), on shared hosts.

**How it showed.** Twenty Bodies filled a disk and were read to the end. Each stored 0 B, the state still took 200 MiB, and new values were refused.

**Cause.** The store compacted a deleted range only if that alone was an eighth of the database. Otherwise Pebble waited for more writes, which a full disk refuses.

**Fix.** Once the free room is less than the database plus 192 MiB, the store compacts each share that has had a deletion, and after a start all of them (`store/squeeze.go`).
A compaction may write half of the free room. Past that it is abandoned, and tried again later.

**What lost.** Adding up the deleted ranges. A restart forgets the sum, and a backlog of few large keys is deleted key by key.

**Cost.** On such a disk, a pass at most each minute, or each second under 192 MiB free, for at most a tenth of the time. Its wear was not measured.

**Test.** `TestManySmallDeletionsGiveTheirRoomBack` and `TestNeitherACompactionNorACheckpointFillsTheDisk`.
