# On a busy Body, a new reader got no keyed present values

**Found by** an independent tester (a model), on live edits and timers.

**How it showed.** A new output behind a `map` of a keyed fold heard of one room in four, in 9 of 46 deploys under load, and always with the map's
host away.

**Cause.** A component with values queued was trusted to emit its present value itself. With keys, it emits only those that are queued.

**Fix.** The picture has fingerprints of the queued values. A key's present value is its last, so the key is on its way just if that value is among
them. The others are given at once.

**What failed.** Giving all keys would repeat the queued ones, and a new sum would count them twice.

**Cost.** A deploy reads up to 32,768 queued values or 4 MiB; a key that is queued only further back is given twice. Keys still do not come through a
`delay` or `debounce` that is waiting, and the deploy now says so.

**Test.** `TestABusyBodyGivesEachKeyOnce`, which failed before.
