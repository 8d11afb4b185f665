# The Python client sent nothing from a process with many open files

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** With 1,100 files open, `send` said that no member had answered, though the host was healthy.

**Cause.** `select.select` refuses a descriptor above 1,023, and the client took that error for the member's.

**Fix.** It waits with `selectors`, which has no such limit.

**Cost.** A few more system calls for each wait.

**Test.** `TestThePythonClientWorksAmongManyOpenFiles`, which failed before.
