# A reading subscriber lost its session to a backlog that came through the broker

**Found by** `TestAFullBodyLosesNothingInALoopThatEndsByItself`, which failed in 1 of 783 loaded runs, and as often at `78350ae1`.

**How it showed.** A full Body worked off its readings through one topic of its own broker, and then to a lamp. The lamp was reading, but got "quota exceeded", and the rest of its answers were dropped with a report.

**Cause.** A reader may borrow room for a backlog, and an output that works one off waits for it. A value counted as such if it was a second old, or its output had already waited for that reader's own part.
But a value that passes the broker is new at the next input, and the way there was noted only once that input was full. So the last output took the backlog for live traffic.
That does no harm while the Body is full and another rule makes the output wait. But as it drains, the Body stays for a while between seven eighths of its limit and the limit. There it has no room to lend, and no output waits.

With a limit of 2 MiB that band is 256 KiB wide, and the test nearly always got past it. With 32 MiB it failed in three runs of three, in one of them at 29 MiB, after 176 answers.
We infer that the rare failure has this cause, from its program and its symptom. It was not caught again.

**A wrong guess.** We first suspected a measurement that lagged behind the broker, while the Body was full.

**Fix.** While there is no room to lend, an input that is given a backlog passes that fact on to the outputs behind it. And an output counts as working off a backlog as soon as that fills the Body, without first having to wait.

| Option | Why not |
|---|---|
| Always wait for a subscriber that reads | One slow device would hold up live commands for all others. |
| Let a value keep its age through the broker | Its `expiry` at the next output would change its meaning. |
| Note every way through the broker among those to full inputs | Those also decide what counts as a loop. |

**Cost.** In a full Body, each message of an output that is not draining takes a walk through the program. Behind such an input, an output waits for a slow reader until the Body has room to lend again.

**Test.** `TestAnOutputWaitsForAReaderThoughItsBacklogComesThroughTheBroker`, which failed before.
