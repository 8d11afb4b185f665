# A large value whose sync failed was reported saved

**Found by** an independent tester (a model), on disks.

**How it showed.** One holder's disk failed a single write of a 1 MiB text. The value was `saved` while only one disk had it, and was lost with that host. The output stayed wedged behind it.

**Cause.** After a failed sync Linux keeps the pages and marks them clean. The reopened store read them from the cache, found them sound, and sealed the file with a second sync that had nothing to write. The log guarded against this, and large values did not.

**Fix.** Only the run that wrote all of a file may seal it. One that an earlier run left unsealed is written anew, to another file that then takes its name.

**Cost.** A value that was part-way at a restart is written twice. Its pieces are not fetched again.

**Tests.** `TestAFileWhoseSyncFailedIsWrittenAgain` has a model of a disk. `TestALargeValueWhoseSyncFailedOutlivesTheOtherHolder` has real hosts and stores, and needs no root: the lab fails one sync, and the test later wipes that very file, as a power cut would drop its pages.
It fails if a file that an earlier run wrote is sealed as it is, and if the store seals one whose sync has failed.
