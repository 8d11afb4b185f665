# A Go kind's state could not be carried through a change of its type

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** A field was added to the state's struct. With the new binary, the deploy could only discard the state, and ignored a correct `migrate`.

**Cause.** The old type was known only from the old instance, which the new binary cannot build.

**Fix.** A program records the state's type of each custom component, and the edit goes by that.

**Cost.** A program that an earlier release deployed has no such record, and needs one deploy with the kind as it was. The refusal says so.

**Test.** `TestTheNextVersionOfAGoKindTakesOverItsState`.
