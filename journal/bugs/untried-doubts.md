# A lost host leaves values in doubt that it never began (open)

**Found by** the project's own reasoning, before any tester.

**How it showed.** An audit counted 286 doubts from 16 losses with `parallel = 32`, and 6 without.

**Cause.** A host claims ahead, and what it did with its claims dies with it.

**Fix.** None for a lost host. Edits, moves, removals and failed probes no longer make any doubts.

**What failed.** A commit before each action would leave one doubt, or N with `parallel`, and never none. It would bound every effect by the commit's time.

**Cost.** None.

**Test.** `TestALostHostLeavesInDoubtOnlyWhatItBegan` is an expected failure.
