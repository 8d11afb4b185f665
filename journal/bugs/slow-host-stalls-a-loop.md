# A slow host stalls a loop that would end

This bug is open.

**How it showed.** Under the race detector at 8bb8a3ab, three tests of `e2e/broker` got nothing for four minutes:
`TestJobsThatWentRoundBeforeTheBodyFilledAreFinished`, `TestAFullBodyDrainsThoughItsAnswersAreLongerAndComeBack` (each other's topics), and `TestALoopThatEndsByItselfPastTheCeilingWaitsAndLosesNothing`.
All passed in an ordinary build, and the last passed in three more runs under the detector, while the first two failed in all three. The first two are older than [the ceiling](broker-output-waits-for-itself.md), so this is probably a regression.

**Likely causes, from reading only.**

- `waitsForInput` compares all that the Body stores with the ceiling, including the waiting output's own backlog. If the program runs ahead of the broker, that backlog alone passes the ceiling, and only the output could shrink it.
- `holdOutput` reports a wait only at its start, and not within `reportGap` of another report. A wait that reaches the ceiling later is then never reported as such.

**The tests.** These three are skipped under the detector by `skipOpenStall`. A mark needs a test that fails every time; the first two may qualify there, but no mark has been tried. They run unchanged in an ordinary build. The skip is no fix, and goes with the bug.
