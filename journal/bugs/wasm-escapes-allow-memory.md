# A module with sources of two types escaped `allow memory`

**Found by** an independent tester (a model), on the language.

**How it showed.** With `from = [whole, fraction]`, a module of 512 MiB ran under an allowance of 64.

**Cause.** The host asked the processor for its size through an interface, which the wrapper that converts sources did not have.

**Fix.** The size is a field of the instance, taken before anything wraps it.

**Test.** `TestAModuleWhoseSourcesAreConvertedStillNeedsItsMemory`.
