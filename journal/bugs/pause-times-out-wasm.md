# A pause of the host failed a good value in a `wasm`

**Found by** reading the code, and then shown on a lone host.

**How it showed.** The host was stopped 20 times for 0.3 s. Of 4,000 good values, 11 went to `errors`: "the module ran past its timeout of 100ms".

**Cause.** The timeout was a deadline, which passes whether or not the process runs.

**Fix.** It is ten waits in a row, so a pause of any length costs a call at most a tenth of it. The limit on a module's start works the same way. The same run then failed no value.

**What lost.** A second try would double what a runaway module takes.

**Cost.** A runaway module is stopped later by the lateness of ten timers. A host that was only starved of processor time [could still time a call out](busy-host-times-out-wasm.md).

**Test.** `TestAPauseOfTheHostIsNotAModulesTimeout`, which failed before.
