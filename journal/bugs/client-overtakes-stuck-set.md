# An alarm stayed armed after the phone had disarmed it

**Found by** an independent tester (a model), who tried [the fix for overtaken values](stuck-value-overtaken-before-a-gate.md) on other ways to write the same program.

**How it showed.** A variable had `set = keypad`, was also set by clients as a tile does, and was a gate's `by`. The keypad's "arm" was stuck on a host that was away, and then a phone disarmed.
When the host returned, the older "arm" came last. The gate missed the door that opened between the two, and passed both that opened afterwards.

**Cause.** A component counted as a join only if it read two connections. A variable's clients are a second source without being a connection.

**Fix.** `1432e3a5` counts them, so their values wait behind the stuck one. The price is that such a tile does not change until the host is back.

**Test.** `TestClientsDoNotOvertakeAStuckValueAtAVariableThatTheyAlsoSet`.
