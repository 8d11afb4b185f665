# A deploy made a gate swap the values of two sources

**Found by** an independent tester (a model), with a record of requests. It showed once on real hosts.

**How it showed.** Values of two sources were saved together. A `combine` took them in that order. A gate was waiting for a `map` without a host, and a deploy came meanwhile. The gate then took them the other way round.

**Cause.** Within a log entry, [each change of source took one nanosecond](gates-disagree.md). If a deploy makes a source's paths meet, its waiting values need whole origins. `Origin.Refined` gives them those, and takes one nanosecond off their times to keep them ahead of later values.
That tied them with the other source's. A gate goes on with the connection that it is reading through a tie, so the later value went first.

**Fix.** A change of source now takes eight nanoseconds (`judge.TurnStep`), among the broker's inputs too.
A value loses another nanosecond only if it moves on, and a further deploy makes paths meet at its new place. A tie now needs eight such deploys while the gate waits. That was only argued.

**Cost.** In a program of version 5, the times within one entry are a few nanoseconds further apart.

**Test.** `TestValuesOfOneEntryKeepTheirOrderThroughADeployThatMakesPathsMeet` failed before, in two of its twelve cases.
On three real hosts, with such a deploy, two gates differed at 299 to 342 of about 3,200 places in each of three runs before the fix, and at none in three runs after it.

## At a sequence

Before that fix, another independent tester (a model) saw a `sequence` with two sources and a `cancel` differ from `bodyline test` in two runs of three, under faults and deploys.

In one run, values that were one nanosecond apart changed places twice. They waited for the sequence's host while a deploy added a gate that [needs whole origins](gates-disagree.md). A trial in the runner's harness gave the same swap with a `TurnStep` of one, and none with eight.

**Unexplained.** The other run had one value too many, and its record was not kept. A `cancel` that changed places with a value would do that, but two trials in the harness did not show it.
