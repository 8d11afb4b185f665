# A full window under a long key was stuck for ever

**Found by** an independent tester (a model), on the language.

**How it showed.** With a key of 260 bytes, the 100,000th value and all after it failed.

**Cause.** Closing deletes one state key for each value, and each has the window's key in it. That passed the bound on one call.

**Fix.** Under a key of over 128 bytes, values are packed 32 to a key, as a sliding window's are. One that was filled before this closes in parts, of
16 MiB of keys each. After an upgrade of a real host, a stuck window under a key of 1,000 bytes gave a first list of 16,628.

**What failed.** Not counting deletions would have made a step of up to 100 MB, which [stops the Body](small-value-stops-body.md). It was not built.

**Cost.** Such values are written twice.

**Test.** `TestAFullWindowUnderALongKeyCloses`, which failed before.
