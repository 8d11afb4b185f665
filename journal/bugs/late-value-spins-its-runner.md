# A late value could hold its host in an endless loop

**Found by** an independent tester (a model), whose run of the story `paused-source` never ended. Seed 962 did it. One of our own runs had stuck on another seed, which we took for a busy machine.

**How it showed.** A `window` had a late timer's value on one input, a backlog on another, and a timer of its own that was due between their times and the present. Its host never left that turn.

**Cause.** A late value that meets a backlog sees no later time than the backlog's next value. The unit chose the value by that time, before which no timer was due. But it then took it by its limit, which something earlier on another host had lowered, and which told no such time. So the timer was due first, nothing was taken, and the same choice came again. No pause is needed.

**Fix.** Taking a value goes by the backlog's next value too (`origins.backlog`).

**Not shown.** A join that must first finish a turn, or that takes a value beside a passing one, also changes its choice after it has looked at its timers. We did not try to make those disagree.

**Test.** `TestALateValueMeetsABacklogThoughSomethingEarlierIsOnItsWay` never ended before, and nor did the seed.
