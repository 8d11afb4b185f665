# `merge` in a `for` was not paid for

**Found by** an independent tester (a model), on the language.

**How it showed.** The number 200000 made a loop merge a record of 1,000 fields that often. It asked for 4.8 GB, on one host after another, and in
`check`.

**Cause.** A loop was priced by its syntax. Since the register machine, a record is only a list of places until something needs it whole, and building
it then was free.

**Fix.** The machine pays for each field past the eighth when it builds a record, and a turn of a loop costs at least its instructions.

**Cost.** A loop that builds wide records meets the limit on work sooner.

**Test.** `TestWideValuesFailBeforeTheyAreBuilt` tries nine ways to grow a value, on random widths, as a constant and at run time, under a cap on what
is allocated. Before, it ran out of memory.
