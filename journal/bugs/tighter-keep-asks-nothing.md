# A tighter `keep` asked nothing while the values were queued

**Found by** an independent tester (a model), on live edits and timers.

**How it showed.** 500 values waited for a display whose host was away. `keep = 10` was deployed without a question, and 490 went when the host
returned.

**Cause.** Only the outbox was counted.

**Fix.** What is queued for the output, or for anything before it, counts too, since the sleeping host may also run the components on the way.

**Cost.** The count is an upper bound if a filter is on the way.

**Test.** `TestATighterKeepCountsWhatIsStillQueued`, which failed before.
