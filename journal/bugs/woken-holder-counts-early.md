# A woken holder was counted before it had caught up

**Found by** an independent tester (a model), on real processes behind a full link.

**How it showed.** A holder was paused for 12 s under a flood. For 2 to 3 s after it woke, every host said `survives 1`, with 7.6 MB still to fetch.

**Cause.** Two faults. On a full link commits always stall, so the leader took the holder's return for its own links flapping, and resigned.
And a new leader counted every holder until it had had two round trips to hear from them.

**Fix.** Only a session that broke in the last 5 s counts against the leader. A new leader keeps its predecessor's doubts, and those of the plan, until each holder has shown itself fit. One that has just started doubts them all.
Doubting all after every election lost: each would report a Body that survives nothing.

**Cost.** After a cold start, `survives` is 0 until the holders have answered.

**Test.** The story `return-to-an-election` failed 42 of 60 seeds, and now none of 400.
