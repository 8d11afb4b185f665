# After a deploy, a tap showed values that did not pass, or skipped some

**Found by** an independent tester (a model), on the clients.

**How it showed.** With a filter put between its two ends, a tap went on showing all of the source's values. When the source was renamed and another
took its name, the tap skipped ten values, with no `missed`.

**Cause.** The leader knew a follower only by its source's name and type, so an old position was used in a new stream.

**Fix.** A tap or `--watch` learns its stream's identity as it opens, and a tap also names its reading end. The leader ends it as `closed` once either no longer holds,
whichever member it then comes through.

**Cost.** Opening one takes a further trip to the leader. Renaming the reading end now ends a tap, as renaming the source did.

**Test.** `TestATapEndsWithItsConnection`, which failed before.
