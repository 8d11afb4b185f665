# An `exec` whose command could not start stayed on that host

**Found by** an independent tester (a model), on connectors.

**How it showed.** A script was there, but its `#!` interpreter was not. `status` said `stuck` for 40 s, with two able hosts idle.

**Cause.** The probe only looked for the script, so the host never withdrew.

**Fix.** The probe looks for the interpreter too. What only a start can tell, such as a binary for another processor, fails the probe until the file changes, or for a minute.
A script under `#!/usr/bin/env` does start, so a missing interpreter there is a failed action, as before.

**What lost.** To remember every failed start would keep a lone host waiting after its interpreter was put back.
The first fix looked at the file after the failure, and so blamed a script's good replacement: an independent tester (a model) stopped a busy `exec` for 66 s that way. `TestAReplacementIsNotBlamedForAFailedStart` covers it.

**Cost.** A host with a binary that it cannot run offers it again each minute.

**Test.** `TestAScriptWithoutItsInterpreterFailsItsProbe` and `TestAProgramThatTheSystemRefusedFailsItsProbeUntilItIsReplaced`, which failed before.
