# A new gate judged earlier values by a later `by`

**Found by** an independent tester (a model), who compared Bodies in which values waited with ones in which none did.

**How it showed.** A door opened twice while the alarm was off, and both values waited at a `map` whose host slept. The alarm was armed, and a deploy added a gate behind the map. The gate passed both openings. Nothing asked.

**Cause.** A new connection starts at the end of its stream, so values that are still in front of that stream come to it as new. The gate's `by` is filled first, with today's value. The deploy asked only about a `by` that was rewired.

**Fix.** The deploy waits for such values, and otherwise asks, if a new connection brings them to a block that also has a `by`, a field or a variable from the running program (`preview.misjudging`). That holds through new blocks, and for a kept gate with a new source.

| Other option (argued, not built) | Why not |
|---|---|
| A new connection skips what stems from before the deploy | It is the right answer, but each new reader would need a stored place in time, and a present value that is worked out only once the backlog has passed. |
| Ask about every new reader of a block that is behind | Nearly every edit of a Body with a sleeping host would ask. |

**Cost.** The question comes even if the `by` has not changed since the values were saved. It comes every time on [paths that never empty](deploy-asks-on-paths-that-never-empty.md).

**Test.** `TestADeployAsksBeforeANewConnectionBringsEarlierValuesToALaterSetting` failed before.

## Still open

Any other new reader behind waiting values starts from the present value that its source has so far, and then gets the backlog's results. A new `fold` so adds up values from before the deploy, which it would not have seen had none waited. Nothing asks.
`TestANewReaderGetsNoValueFromBeforeItsDeploy` is marked as expected to fail.
