# Many waits ignored a change of their variable

**Found by** an independent tester (a model), on limits.

**How it showed.** A keyed `debounce` held 100 pictures of 300 kB for 20 s. Setting its wait to 1 s failed, with a report. Setting it to 19 s then added 18 s, so the pictures left after 38 s. A million small values did the same.

**Cause.** One call moves all the timers and ends up to 100 waits, and a call may make 24 MiB. The variable's next change is measured from the one that failed.

**Fix.** The call stops ending waits once it has emitted 4 MiB, as a `delay` already did. Timers that are due at once end the rest.

**What that fix broke.** Another independent tester (a model) saw the rest leave in the order of their keys, since their timers were all due at the same time. They are now due a nanosecond apart, oldest first.

**Cost.** Those values take a timer's place in the order, and not that of the change.

**What is left.** Each timer that moves counts 17 bytes and its name, so the call still fails with about 950,000 short keys, or 6,300 of 4 KB. The call's limit cannot simply rise, since timers' names may have 64 MiB, which is all that a message carries.
Moving them over several calls needs a stored place among the keys, and values that are held back meanwhile. That has not been built.

**Test.** `TestAShorterWaitEndsTheWaitsOfLargeValues` and `TestAShorterWaitReleasesLargeValuesOldestFirst` failed before. `TestAShorterWaitMovesMoreTimersThanOneCallMaySet` is marked to fail.
