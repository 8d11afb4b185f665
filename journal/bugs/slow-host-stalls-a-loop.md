# A slow host stalled a loop that would end

**How it showed.** Under the race detector at 8bb8a3ab, three tests of `e2e/broker` got nothing for four minutes, though all passed in an ordinary build. It came with [the ceiling](broker-output-waits-for-itself.md#one-ceiling), and was never released.

**Wrong guess.** From reading, the ceiling counted the waiting output's own backlog. But `traffic` on a stalled host showed 200 values in the outbox, and 2,763 values, or 15 of the 17 MiB, in the *inbox* of the loop's input.

**Causes.**

1. A full Body pauses all that feeds a swollen outbox. Here that was the loop's input and its filter, which are what end the loop. The outbox only moved to the paused input's inbox, so the answers piled up there until the ceiling stopped the output too.
   A quick host escaped, because its input had passed all the readings on before the first pause.
2. An output reported a wait only as it began, and not within five seconds of its last report. So a wait at the ceiling could stay unreported for good.

**Fix.** The broker tells the leader which outputs' messages come back to them. Below the ceiling, the components on such a loop run, and its outputs are paused in their place.
An output is paused while its outbox has a backlog, or while a running component has one of what came back. So the step that makes answers never gets ahead of the one that drops them, whatever the host's speed.
At the ceiling the whole loop is paused as before, so a runaway loop has the same bound. Every wait that lasts is reported, and once more if it reaches the ceiling.

| Option | Why not, on paper |
|---|---|
| Leaving an output's own backlog out of the ceiling | That was a tenth of what was stored. |
| Letting the loop run one more turn at the ceiling | Six outputs would take a Body to 24 times its limit. |
| A higher ceiling | The pile is as large as all the answers together. |

**Cost.** In an overfull Body, a `map` on such a loop that lengthens its values can now reach the ceiling by itself. A loop that feeds a growing state or an unread `output` is still paused whole.

**Tests.** `TestAnswersThatComeBackDoNotPileUpBehindTheirReadings` puts the readings in the inbox, which is what a slow host does. It and `TestAWaitThatSoonFollowsAnotherIsReportedToo` failed before.
The three that had stalled are no longer skipped under the detector, and passed three runs of three there, in 8 to 15 s each.
