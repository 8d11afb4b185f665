# A small text of empty records killed every host

**Found by** an independent tester (a model), on access and limits.

**How it showed.** 878 KiB of `[{},{},…]`, parsed to records of 400 optional fields, became 120 million items. It was saved, so each host died in
turn, with its other Bodies.

**Cause.** Fields that were left out were filled in before anything counted them, both in reading a payload and in converting a record to a wider one.

**Fix.** A payload counts each list and record before it allocates it. A conversion pays for the items that it adds: in steps within an expression,
and elsewhere up to the limit on a value.

**Test.** `TestWideValuesFailBeforeTheyAreBuilt` tries nine ways to grow a value, on random widths, as a constant and at run time, under a cap on what
is allocated. Before, it ran out of memory.
