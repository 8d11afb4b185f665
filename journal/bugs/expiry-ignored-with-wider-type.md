# Sources of different types hid what a component could do

**Found by** an independent tester (a model), on the language. A developer found the second form by looking for the same mistake.

**How it showed.** A `delay` with `spacing` read an `int` and a `float`. After an outage of 12 s its values were carried out, though their `expiry` was 5 s.
And an output that a deploy connected to a variable of a wider type got the present value ahead of its backlog.

**Cause.** Such a component is wrapped, to convert its values. The wrapper's `Context` hid the optional methods by which [values age](expiry-behind-two-timers.md).
The wrapper also always had a `Begin`, and an edited component that begins does not [take its backlog first](present-value-overtakes.md).

**Fix.** Optional methods are found through any wrapper, by `wrapped.As`. The wrapper has a `Begin` only for a component that begins or keeps dates.

**Cost.** None.

**Tests.** `TestAnActionAgesBehindAWaitWhoseSourcesHaveDifferentTypes` and `TestAnEditedComponentOfMixedTypesTakesItsBacklogBeforeAPresentValue`, which failed before.
