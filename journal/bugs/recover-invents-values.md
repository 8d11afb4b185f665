# A recovery without some large values made a delay repeat others

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Values 2 and 4 had not reached the survivor, and were reported. The delay then emitted 1, 1, 3, 3, 5, 6, and a window emitted a list that no
reader could decode.

**Cause.** The recovery deletes the keys whose blobs it lacks. A queue keeps its counts under another key, took a missing item for one that was yet to be
fetched, and gave a zero value in its place.

**Fix.** A queue gives nothing for a missing item, and goes on to the next. A call that met a key which is only unfetched is made again anyway.

**Cost.** None.

**Test.** `TestADelayEmitsNothingForAnItemThatIsLost`, which failed before. `TestARecoveryWithoutSomeLargeValuesInventsAndRepeatsNone` has the delay and the window on a real host.
