# A delay crawled after a deploy had widened its values

**Found by** an independent tester (a model), on real hosts.

**How it showed.** After a deploy from `int` to `float`, a `delay` gave under 2,000 values a second in place of 50,000. The last of 100,000 came 53 s late.

**Cause.** Any state in an earlier layout was converted apart from the loop, since that may run the owner's `migrate`. A delay reads one key in each call, and each call sets the next one's timer, so every value took a trip of its own.

**Fix.** A state that only widens runs no expression, so its cost follows its size. It is converted as it enters the cache, and counted as the loop's work. One that is too large to decode there, grows more than eightfold or fails still goes apart.
To let a trip follow a chain of timers would also have helped, but changes the rules of order for every kind.

The last of the 100,000 now comes 0.5 s after it is due (one run).

**Test.** `TestValuesThatADelayHoldsLeaveOnTheLoopAfterAWidening` counts the trips, and failed before.
