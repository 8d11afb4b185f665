# A busy host could fail a good value in a `wasm`

**Found by** reading, and then shown by a test.

**How it showed.** A call that got no processor for a while ran past its `timeout`, and its value went to `errors`.

**Cause.** The timeout counted real time, [less any pause](pause-times-out-wasm.md). So did the 10 s after which a host gives up any call of the owner's code.

**Options.** Counting steps would give the same verdict on every host. But `timeout` is a duration in programs that exist, so a step must be priced for the fastest machine, or good values would begin to fail.
An interpreted guest that spins would then run many times longer than its timeout. The checks that are already inserted cannot do the counting either, since a turn of a loop may be 3 bytes of code or 500 KiB. It was not built.

**Fix.** A call stays on one thread, and its limits count that thread's processor time. The host no longer gives up a module's call by the clock. On macOS a thread's clock can be read only by itself, so the process's is used.

**Cost.** Four system calls for each call. In four runs each on a busy machine, `BenchmarkCall` took 35 to 51 µs before, and 45 to 62 after. A slower host still needs a longer `timeout`.

**Test.** `TestTimeWithoutAProcessorIsNotAModulesTimeout`.
