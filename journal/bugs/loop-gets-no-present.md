# A feedback loop that a deploy added never started

**Found by** an independent tester (a model), on the core.

**How it showed.** The manual's countdown was added behind a variable of 3. Its output got 3, and then nothing.

**Cause.** The planner visits components in order, and a loop's `delay` comes before what it reads, so its source seemed to have no present value.

**Fix.** A second pass primes the components that read a later one. Present values still do not go round a loop in rehearsal, where the answer would
depend on which component asked first.

**Test.** `TestALoopThatIsAddedStartsFromThePresentValue`, which failed before.
