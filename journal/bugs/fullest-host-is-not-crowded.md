# The fullest hosts do not know that they are crowded

**Found by** tracing a fleet that collapsed at twice its capacity, with 1,376 violations. **It is fixed.**

**How it showed.** 180 Bodies on three cores saved 100,000 inputs a second, where the same cores can save 550,000. Waves had 1 or 2 KiB, took 1 to 2 s, and earned no rest. Three quarters of them had a path that was not crowded.

**Cause.** Holds and [rests](../cadence.md) need a host with five busy Bodies, and a Body was busy if it had four turns in 100 ms. A host that waits that long for a core gives nobody four turns. So the sign was off exactly where the queue was longest.
A starving host kept the sign if it had had it, but one that was overloaded from its start never got it. Rests also thin a Body's turns, so the sign could lapse because it had worked.

**Fix.** While most of a host's waves are late, or it holds them, five Bodies with four turns in 2 s are enough. A host with fewer Bodies, or without a queue, is as before.

**Test.** `TestAHostWithTooFewTurnsForItsBodiesKnowsThatItIsCrowded`. The same seed then had 109 violations, with [other changes](../cadence.md#sooner-back-to-work) beside this one.
