# On a busy Body, a new reader got no keyed present values

**Found by** an independent tester (a model), on live edits and timers.

**How it showed.** A new output behind a `map` of a keyed fold heard of one room in four, in 9 of 46 deploys under load, and always with the map's
host away.

**Cause.** A component with values queued was trusted to emit its present value itself. With keys, it emits only those that are queued.

**Fix.** The picture has fingerprints of the queued values. A key's present value is its last, so the key is on its way just if that value is among
them. The others are given at once.

**What failed.** Giving all keys would repeat the queued ones, and a new sum would count them twice.

**Cost.** A deploy reads up to 32,768 queued values or 4 MiB. Keys still do not come through a
`delay` or `debounce` that is waiting, and the deploy now says so.

**Longer queues.** A review of this journal (by a model) noted that a key which was queued only outside that stretch was still given twice, and nobody was told. A new sum then counted it twice.
The leader now makes the same reading before it proposes the deploy. If it cannot reach the end, the deploy [waits for those values, or asks](deploy-joins-backlog.md). That reads up to 4 MiB more on each try.
To read the whole queue lost on paper: every replica would go through a backlog of any length while it applies one record.

**Tests.** `TestABusyBodyGivesEachKeyOnce` and `TestANewSumCountsOnceAKeyThatIsQueuedFarBack`, which each failed before its fix.

**A confirmed deploy** still gave such a key twice. At version 5 it now hands over no key through a queue that it could not read, as it does with over 1 MiB of keyed state, and its question says so.
The new reader gets each waiting value once, and every other key when that next changes. So the owner gives up something that was named, and nothing is counted twice.

The reader could instead get every key and pass over the older values, but it would then lose those that had yet to reach the keyed state. That was only argued.
`TestANewSumCountsAKeyOnceAfterAConfirmedDeployBehindALongQueue` failed before.
