# Present values are lost or out of order if a deploy comes while a host is away

**Found by** an independent tester (a model), on the fixes to edits. All four cases are still open, and `776ca872` has them too. The deploys do not ask.

| How it shows | Cause, from reading |
|---|---|
| One deploy gave an absent block a new source, and the next made it read a variable. The source's present value never came. | `Change.Carry` keeps a debt only for the same component, and the connection now ends at the block's `NAME.variables`. |
| One deploy did both while values waited. A sum ended at 6 in place of 105. | The new component takes over the backlog, so `Primer.give` withholds the present values of all its inputs. |
| Values were stuck on the way to a gate, and a new source's present value passed them. That also happens at a block that reads a variable, and at a `window` whose `for` is edited. | `isFirst` leaves out what is stuck, and `Primer.Turn` does not yield for a component that seems to lack its timers. |
| Two deploys, 3 s apart, each gave an absent `debounce`, `sequence` and `rate_limit` of 1 s a source. Each emitted one value in place of two. | `Primer.Prime` gives all that is owed at the first deploy's time. |

**No fix has been tried.**

**Tests.** The four in `internal/core/runner/presents_known_test.go` pass without the absence, and are marked to fail with it. They cover a `map`, a gate and a `debounce`. `TestAPresentValueFollowsStuckValuesIntoAnEditedWindow` does the same for a `window`.
