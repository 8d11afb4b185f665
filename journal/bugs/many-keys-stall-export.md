# A history with many keys could not be exported

**Found by** an independent tester (a model), on real hosts.

**How it showed.** `query --csv` of 200,000 values took 0.6 s with 100 keys. With 200,000 keys it gave no line, and failed after 30 s.

**Cause.** Two things could grow with the square of the keys.

- The state is in order of key and an answer in order of time, so each part of 10,000 points looks at every key.
- The scan for one key did not tell the store where it ends. It passed over every deleted key that followed, such as those of runs that have closed. That is from reading, and was not timed alone.

**Options,** all argued.

| Option | Verdict |
|---|---|
| An index by time | It is new stored data, and more to write for every value |
| Read ahead, so that keys share a scan | A smaller constant, and still the square |
| **A part has at least as many points as there are keys, unless the query gives a `limit`** | Chosen. The list of keys takes that much memory anyway |

**Fix.** That, and scans that name their end. The export takes 8.9 s on four busy cores (one run). A part still ends at 4 MiB of values, so many keys with large values take more than one look each.

**Tests.** `TestAnExportLooksAtEachKeyOnlyAFewTimes` and `TestAFrozenScanTellsTheStoreWhereItEnds` failed before.
