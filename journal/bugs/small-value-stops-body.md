# One value of 14 KB stopped the whole Body

**Found by** an independent tester (a model), on the language.

**How it showed.** A `map` put a text in 64 fields, and 80 outputs read it. The lead then changed twice a second, and a restart did not help.

**Cause.** A chain bounded each part of a value, but not what one value wrote in all. The step had 68 MiB, which no message carries, so the link was
dropped and the next runner made the same step.

**Fix.** Before a chain commits a value, it adds up all that it would write and store. Past the size of a large value it leaves that one to ordinary
calls, which ship large values as blobs and end the round when it is full.

Three real hosts that the released version had left stuck delivered the value after an upgrade.

**Cost.** One more pass over the registers that are written.

**Test.** `TestOneValueOfAChainMakesNoStepThatAMessageCannotCarry`, which failed before.
