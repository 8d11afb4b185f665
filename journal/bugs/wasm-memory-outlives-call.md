# A module's memory lasted from one call to the next

**Found by** an independent tester (a model), on the language.

**How it showed.** A module that stored nothing showed one key the value of another, and of a call that had failed. After a move it did not.

**Cause.** One instance served all calls, and was replaced only after a trap.

**Fix.** Each call has an instance of its own.

**What failed.** Putting back a copy of the memory would be quicker, but globals and tables would last, and wazero does not let a host set those that
are not exported. It was not built.

**Cost.** `BenchmarkCall` went from 4 µs to 60 µs for the example in text form, and from 10 µs to 5 ms for the one built by Go, whose runtime starts
each time. One run each, on a busy machine.

**Test.** `TestACallSeesNoMemoryOfAnother`, which counted 1, 2, 3 before. The case on tables grew one twice in two calls, and now expects both to
pass; it still meets the limit with the other table.
