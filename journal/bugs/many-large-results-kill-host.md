# One value that 500 components made much of exhausted its host

**Found by** an independent tester (a model), once, on the language. A developer repeated it.

**How it showed.** 500 maps or folds over `range(500000)` took a host past 3 GiB within a second of one `send`. The value was saved, so the next host would follow.

**Cause.** Only the calls that run at one time were bounded. Their results, 12 MB each, waited in memory for their turn to be saved. The folds' [states then stayed decoded](large-state-holds-the-loop.md).

**Fix.** A runner's heavy results share 64 MiB. A call that ends past that is dropped, and made again when there is room. Results of up to 128 KiB never wait, and a paused
component gives its room back. Go's collector is also told to stay within three quarters of the machine's or control group's memory, unless `GOMEMLIMIT` is set.

**Cost.** Such a call can be made twice. In single runs on three cores, a heap profile near the peak showed 300 MB in use. With garbage the host took 1.8 GiB of a large machine, and 578 MiB under a limit of 384.

**Tests.** `TestOneValueThatManyComponentsMakeMuchOfTakesBoundedMemory`, which failed before, and `TestGarbageIsCollectedBeforeTheMachineIsFull`.

**Still open.** The 64 MiB do not shrink with the machine, and the calls that are running come on top. Forty such maps took a host to about 290 MiB under a `GOMEMLIMIT` of 72.
`TestManyLargeResultsFitASmallHost` is marked to fail.
