# An `exec` whose command cannot start stays on that host (open)

**Found by** an independent tester (a model), on connectors.

**How it shows.** A script is there, but its `#!` interpreter is not. `status` said `stuck` for 40 s, with two able hosts idle.

**Cause.** The probe only looks for the script, so the host never withdraws.

**Fix.** Not attempted.

**Test.** `TestAScriptWithoutItsInterpreterFailsItsProbe`, marked as a known bug.
