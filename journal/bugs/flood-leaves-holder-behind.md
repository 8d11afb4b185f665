# A flood into an empty Body left a slow holder behind, and the next loss waited for minutes

**Found by** an independent tester (a model), on the core.

**How it showed.** One of three holders had syncs of 60 ms, or a link of 200 ms. Within 2 s of a `send` of 300 MiB it was sent a copy of the state, and the sender ran on at full speed.
When the leader was then killed, nothing was saved for 16 s to over 100 s. With 95 MiB already stored, the same holder set the pace as promised.

**Cause.** Two bounds in different units. Senders waited for a holder that was 600 ms behind, but the log was kept for it only up to 16 MiB or the size of the state. A flood passes that in less time, and a holder that is copying sets no pace.

**Fix.** Senders also wait for a holder that is 16 MiB behind, if it had kept up and is not stuck. The log is kept up to 48 MiB, which leaves room for what is under way by then.

**What lost.** Only keeping more log: any size is too small for some speed.

**Cost.** The flood now goes at that holder's pace: 300 MiB took 40 s and 31 s, where it had taken about 5. The next value after the kill took 0.4 s and 1.3 s. While a holder lags, each log may be 32 MiB longer.

**Test.** `TestAHolderSetsThePaceBeforeItsLogIsTrimmed`, which fails without the rule. The tester's script shows it on real hosts; a test of ours on real hosts never got the old code to copy, and was dropped.
