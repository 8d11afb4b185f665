# `Send` from a receiver's `Handle` hung the client

**Found by** an independent tester (a model), on the clients.

**How it showed.** A `Handle` that passed 2,000 values on to an input stopped at the 54th, and no timeout fired.

**Cause.** `Handle` ran on the goroutine that reads receipts, and on the one that applies timeouts. `Send` waited for both.

**Fix.** A client has one more goroutine, which runs all its receivers' callbacks in turn. `Close` ends the senders before it waits for that. One for each receiver lost: a wave for 100 receivers would wake 100.

**Cost.** One more wake-up for each wave of deliveries, not measured. `Handle` and `OnOutcome` now commonly run at the same time.

**Test.** `TestAHandleThatWaitsInSendStopsNeitherReceiptsNorClose`, which failed before.
