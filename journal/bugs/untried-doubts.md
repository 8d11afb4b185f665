# A lost host leaves values in doubt that it never began (open)

**Found by** the project's own reasoning, before any tester.

**How it showed.** An audit counted 286 doubts from 16 losses with `parallel = 32`, and 6 without.

**Cause.** A host claims ahead, and what it did with its claims dies with it.

**Fix.** None for a lost host. Edits, moves, removals and failed probes no longer make any doubts.

**What failed.** The survivors know only what was committed. If k actions may begin under one commit, a loss before the first looks like a loss after the last, so all k are in doubt.
Only a commit before each action avoids that, and even it leaves one. That was built, as a window of one, and it passed the test below. But on three hosts on loopback, in one run each of 1,000 values,
`http` fell from 896 to 442 a second and `mqtt_out` from 3,880 to 713. In `TestEffectKeepsUpAtAnyDistance` the effect was 18 to 30 s behind, and did not keep up. Late actions are worse than doubts that are listed, so it was undone.
An effect whose values come one at a time claims only those, and has no such doubts.

**Cost.** None.

**Test.** `TestALostHostLeavesInDoubtOnlyWhatItBegan` is an expected failure.
