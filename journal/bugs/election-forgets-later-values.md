# After an election, late timers saw the present although later values had been saved

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** Two delays fed a `debounce` on a sleeping host. It gave `10` in place of `1, 10` if the leader had been restarted meanwhile.

**Cause.** The time of the last saved value was known only to the leader of that term.

**Fix.** The ledger keeps it, with its epoch, so that it also follows steps of the time.

**Cost.** Two numbers in the metadata.

**Test.** `TestALateTimerKnowsOfLaterValuesThroughAnElection`.
