# After a plan, timers on a member without a replica fired one for each round trip

**Found by** two independent testers (models), on the language and on live edits.

**How it showed.** 3,000 values in a `delay` came out at 47 a second over links of 10 ms.

**Cause.** A new runner has an empty cache. A value that missed a key had the next 256 tried for theirs, but a timer fetched only its own.

**Fix.** After a miss, up to 1,024 further timers are tried and undone, due or not. Each sees what the last did, since a `delay` has one timer and
each firing sets the next. That stops after 16 in a row that need nothing.

**Test.** `TestAHostWithoutAReplicaFetchesKeysAhead` allows 30 trips for 3,000 values. A `delay` and a keyed `debounce` each took 3,000 before.
