# One value that 500 components made much of exhausted its host

**Found by** an independent tester (a model), once, on the language. A developer repeated it.

**How it showed.** 500 maps or folds over `range(500000)` took a host past 3 GiB within a second of one `send`. The value was saved, so the next host would follow.

**Cause.** Only the calls that run at one time were bounded. Their results, 12 MB each, waited in memory for their turn to be saved. The folds' [states then stayed decoded](large-state-holds-the-loop.md).

**Fix.** A runner's heavy results share 64 MiB. A call that ends past that is dropped, and made again when there is room. Results of up to 128 KiB never wait, and a paused
component gives its room back. Go's collector is also told to stay within three quarters of the machine's or control group's memory, unless `GOMEMLIMIT` is set.

**Cost.** Such a call can be made twice. In single runs on three cores, a heap profile near the peak showed 300 MB in use. With garbage the host took 1.8 GiB of a large machine, and 578 MiB under a limit of 384.

**Tests.** `TestOneValueThatManyComponentsMakeMuchOfTakesBoundedMemory`, which failed before, and `TestGarbageIsCollectedBeforeTheMachineIsFull`.

## On a small host

The 64 MiB did not shrink with the machine, and the calls that were running came on top. Forty such maps took a host to about 275 MiB under a `GOMEMLIMIT` of 72.

**Fix.** That room now follows the Body's share of its host's memory, down to 8 MiB. With less than a whole share, one long expression runs for each 16 MiB.

At first this changed nothing. A host gave each Body a whole share until its first survey, 2 s after its start, which is just when it works off what has waited. It now starts with its own budget.
The peak is then 144 to 153 MiB in ten runs. Three such hosts also gave each of 120 results once, through kills, a paused leader and two deploys.

**Cost.** On a small host, or one with many busy Bodies, a Body's long expressions take turns. So do its large results.

**Tests.** `TestASmallHostMakesAndKeepsFewLargeResultsAtOnce` and `TestASmallHostKeepsToItsBudgetBeforeItsFirstSurvey` fail without the fix.

**A host that is too small refuses them.** A single such map takes the host to 91 MiB, of which 41 are the pages of the program's file, so no order of turns fits forty into 96.
On a machine of under 256 MiB a call now has the bound that `allow memory` gives, at 4 MiB. A larger call moves to another host, or waits with the reason. An explicit `allow memory` lifts that.

| Forty lists of | Peak in MiB, in four runs |
|---|---|
| 500,000 numbers, which are refused | 52 to 54 |
| 170,000 | 105 to 110 |
| 85,000 | 100 to 104 |
| 60,000 | 89 to 99 |
| 35,000 | 84 to 85 |

The usual least bound of 8 MiB was the first guess, but it lets 170,000 through. A long call is taken to have built 3 MB on the loop already, so 4 MiB leaves about 28,000 items, or 650 KB of new text.

**Cost.** Such a host no longer runs one expression of that size either, though it might have fitted.

**Test.** `TestManyLargeResultsFitASmallHost` was marked to fail. It keeps its limit of 96 MiB, and now expects the refusal. It also sends the largest lists that pass.

**The test once failed** at 99 MiB, on a loaded machine. It read the figure that a process's exit gives, and Linux counts in that what its parent had when it started it. With 150 MiB more in the test's own process, a host of 55 MiB showed as 198. The test now reads the host's own peak, up to its end.
