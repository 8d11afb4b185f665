# A module could outrun its memory and its timeout

**Found by** an independent tester (a model), once each, on the language. A developer repeated them, and found the last two.

| How it showed | Cause | Fix |
|---|---|---|
| A loop of `emit` took 803 MiB, with `memory_mib = 1` | The limit counted encoded bytes, of which a small value has two | A call fails past a million values, or 4 million items. It then took 443 MiB. |
| `random_get` ran for over 10 s, with a timeout of 100 ms | wazero looks at the clock only in the guest's loops | The source of the bytes, which are the same as before, looks every 64 KiB. |
| A row of `memory.fill` is not looked at either | The same | Each bulk instruction first calls a function that looks. |
| 8,000 loops in one function took 15 s to compile | wazero's time for them grows far faster than their weight did | A function may have 2,000, and they weigh by their cube. |

**What failed.** An empty loop before each bulk instruction, which is how the last row was found.

**Cost.** A call and a look at the clock for each bulk instruction, which was not measured. A module past the new limits is refused.

**Tests.** `TestAModuleCannotEmitWithoutEnd` and `TestSlowInstructionsInARowEndAtTheTimeout`, which failed before, and two rows of `TestAModuleCannotAskForMuch`, which fail without the limit on loops and without their weight.
