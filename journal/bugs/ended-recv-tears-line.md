# A reader that was ended was left with half a line, and got values again

**Found by** an independent tester (a model), on the fixes to clients.

**How it showed.** After a takeover or a rename, a consumer read `100` from the start of a longer number, and over HTTP the error line was no JSON. A piped reader got some 5,000 values twice.

**Cause.** The loop that prints returned without a flush, which is also what waits for a pipe and acknowledges.

**Fix.** It flushes first.

**Cost.** A `recv` that is ended waits for its pipe to be read.

**Test.** `TestADrainThatIsEndedFlushesAndAcknowledgesWhatItPrinted`.
