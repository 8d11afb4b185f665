# Many waits ignored a change of their variable

**Found by** an independent tester (a model), on limits.

**How it showed.** A keyed `debounce` held 100 pictures of 300 kB for 20 s. Setting its wait to 1 s failed, with a report. Setting it to 19 s then added 18 s, so the pictures left after 38 s. A million small values did the same.

**Cause.** One call moves all the timers and ends up to 100 waits, and a call may make 24 MiB. The variable's next change is measured from the one that failed.

**Fix.** The call stops ending waits once it has emitted 4 MiB, as a `delay` already did. Timers that are due at once end the rest.

**What that fix broke.** Another independent tester (a model) saw the rest leave in the order of their keys, since their timers were all due at the same time. They are now due a nanosecond apart, oldest first.

**Cost.** Those values take a timer's place in the order, and not that of the change.

**Very many keys.** Each timer that moves counts 17 bytes and its name, so the call still failed with about 950,000 short keys, or 25,000 of 1 KB. The call's limit cannot simply rise, since timers' names may have 64 MiB, which is all that a message carries.

In a program of version 5, a call now moves 20 MiB of timers, and leaves the rest to one more timer, whose name says how far it has got (`kinds/wait_pages.go`).
That one is due a century ago, so the ordinary order holds back every value and timer until it has fired, even across a plan. Nothing else is stored.

**Its cost.** With that many keys, timers end all the waits that are over, and those that began within a millisecond of each other may end in the order of their keys.
On three real hosts of a busy machine, the first of a million values left 8 s after the change, and the last after 28 s. Another run had 893,000 out after 30 s.

**Tests.** `TestAShorterWaitEndsTheWaitsOfLargeValues`, `TestAShorterWaitReleasesLargeValuesOldestFirst` and `TestAShorterWaitMovesMoreTimersThanOneCallMaySet` failed before.
The last had at first been marked with keys of 4 KB, which are over the limit, so it had failed without setting any timer. `TestEachOfManyTimersMovesOnceThoughAPlanAndAValueComeBetweenTheCalls` interrupts the work.
