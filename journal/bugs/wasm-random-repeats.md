# A module got the same random bytes in every call

**Found by** an independent tester (a model), on real hosts.

**How it showed.** A module that made a code from `crypto/rand` gave the same code for every value, in every Body.

**Cause.** The bytes came from wazero's fixed seed. Once [each call had an instance of its own](wasm-memory-outlives-call.md), each began the same sequence.

**Options.** A seed made from a secret of the Body and the value's number would give a repeated call the same bytes. But nothing needs that: a call is repeated only if nothing of it was saved, and nothing unsaved leaves the Body.
It would also let anyone with a backup work out future codes. It was not built.

**Fix.** The bytes come from the host's `crypto/rand`. Under `bodyline test` they come from one seeded generator for each case, so that a case gives the same on every run.

**Cost.** A module built by Go now goes through its maps in a different order in each call, as Go does anywhere else.

**Tests.** `TestEachCallGetsOtherRandomBytes` and `TestACaseGetsTheSameRandomBytesOnEveryRun`.
