# `Handle` acknowledged only whole chunks

**Found by** an independent tester (a model), with the Go client.

**How it showed.** A reader worked off a backlog at 50 ms a value, and was killed after 15 s. All 297 values that it had handled came again.

**Cause.** The client acknowledged as it took the next chunk, and a backlog's chunk can have thousands of values.

**Fix.** It notes the acknowledgement as each call returns. Those are still sent about once a second, so this costs only a lock for each value.

**Test.** `TestHandleAcknowledgesEachValueOfALongChunk` failed before.
