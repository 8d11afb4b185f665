# A new optional field restarted every key that was made from the record

**Found by** an independent tester (a model), on live edits and timers.

**How it showed.** A fold had `key = "meter ${value.meter}"`. After `floor = optional(int)` was added to `meter`, its totals went 5, 10, 5, and the
deploy listed it as kept.

**Cause.** The fingerprint has the key's syntax and its own type, but the text of a record also depends on its fields.

**Fix.** Building a component notes the fields of the records that its key uses whole, other than to test for null. If they differ, the deploy asks
before it discards the state. Numbers, enums and optionals print the same when they widen, so they ask nothing.

**What failed.** The keys cannot be converted: they are text, and the values that they were made from are gone.

**Cost.** A key that loops over records, and reads only old fields, asks needlessly. `migrate = state` says to keep it.

**Test.** `TestAWiderRecordInAKeyAsks`, which failed before.
