# A receiver's callback hung if it asked for its place

**Found by** an independent tester (a model), on the Go client.

**Cause.** `Place` and `Buffered` took the lock that is held around callbacks. All of a client's callbacks share a goroutine, so the others stopped too.

**Fix.** `Place` reads an atomic number, and `Buffered` is false for a receiver with a callback.

**Cost.** An atomic store for each value.

**Test.** `TestAHandleMayAskForItsReceiversPlace`, which hung before.
