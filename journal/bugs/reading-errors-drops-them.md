# Opening `recv errors` dropped failed values that were still kept

**Found by** an independent tester (a model), on the required behaviour.

**How it showed.** With `set limit 8MiB`, 35,516 values failed and 17,404 were said to be kept. The reader got 198. In another run on three hosts, 10,000 failed, none was said to be dropped, and the reader got 7,000.

**Cause.** There were three.

- A backlog in memory counted values that were gone but not yet freed, so a second trim dropped the same excess again. The megabyte that is kept for a tap counted against the Body's limit in the same way.
- The stream was trimmed only after more traffic, or when a reader came. Until then `dropped` was too low.
- Failures that were saved together went together, even if only the first was past the bound.

**Fix.** A backlog counts only what waits. The leader trims whenever it works out the troubles, so `dropped` is right about half a second after the last failure. Failures that were saved together stay until all of them are past the bound.
In three runs of 5,000 to 35,000 failures, the reader then got exactly those that were said to be kept.

`keep` goes by numbers and ages, and the bounds on earlier programs and loss reports count afresh each time, so they do not have this fault.

**Cost.** The stream can pass its bound by the failures of one step. While it is full and values fail, the log has up to four more small records a second.

**Test.** `TestWhatIsKeptOnlyForATapIsNoBacklog`, which fails without the fix. The trimming by size has since [been removed](errors-drops-values.md), with its two tests.
