# Long field names and wide constants ran `check` out of memory

**Found by** an independent tester (a model), on the language.

**How it showed.** `jsonencode` of 200,000 records whose field has a name of 50 KB, or a constant list converted to records of 2,000 fields, asked for
10 GB.

**Cause.** JSON was priced by the value's size, which has no names, and converting a constant was free.

**Fix.** The JSON printer takes a limit and stops there. An expression gives it what its steps can pay for, and at most 32 MiB. `format`, WebAssembly,
failures and messages had the same mistake, and use the same limit or their own. Constants pay as [other conversions](wide-record-kills-hosts.md) do.

**Test.** `TestWideValuesFailBeforeTheyAreBuilt` tries nine ways to grow a value, on random widths, as a constant and at run time, under a cap on what
is allocated. Before, it ran out of memory.
