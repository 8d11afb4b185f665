# A fleet refused inputs in the calm, with cores to spare

**Found by** a run of 480 Bodies on 32 cores and one disk, which did not serve 9% of its calm while 44% busy.

**Cause,** as far as a smaller run can show it. When a shared disk or machine is full, every Body's answers are late. Credit took that for each Body's own queue, and cut its waves into smaller ones, which cost more.

**Fix.** Such a host has its clients gather longer waves, and credit allows for the shared queue. [The figures](../returns.md#why-the-calm-refused) are from a simulated disk; the large run has not been repeated.

**Tests.** `TestAQueueOfOtherBodiesDoesNotNarrowACrowdedHostsCredit`, `TestOnlyAHostWhoseManyBodiesQueueHoldsValues` and `TestHeldValuesLeaveTogetherWhenTheHoldEnds`.
