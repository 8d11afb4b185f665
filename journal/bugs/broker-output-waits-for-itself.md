# An output waited for an input that its own backlog had blocked

**Found by** an independent tester (a model), on MQTT. It came with [the fix that made outputs wait in a full Body](broker-drops-on-a-full-disk.md), and was never released.

**How it showed.** A program read `home/#` and published to `home/lamp/set`. A backlog filled the Body while a host was away, and moved to the output when that returned.
There it stayed, with every host up: one of 1,085 readings got its answer.

**Cause.** A full Body blocks the inputs that feed its largest backlog. The output waited for room in every subscriber, and that blocked input was one of them.

**Fix.** An output waits for a full input only if that input feeds a large backlog and does not lead back to the output. Topics are computed, so the broker notes which full inputs each output has reached, and follows those steps as well as the program's connections.
In a loop the output never waits. Once the Body has grown by half of its limit and 2 MiB, the input's copies are dropped and reported.
A quarter past its limit, a Body blocks every input, perhaps because of this very output's backlog. So an input that is blocked only for that reason holds up no output.

| Option | Why not |
|---|---|
| Always dropping a full input's copy, as the release does | It loses saved values where waiting or moving them would do. |
| Sparing only the inputs that are upstream of the output in the program | Two branches that answer each other's topics would still wait for each other. |
| Bounding only the copies for further inputs, as commit e00f7f4c did | A loop of one input and two outputs doubles without any such copy. It stored 121 MiB after eight seconds, with a limit of 8 MiB. |
| Letting every output pass until the Body has grown by half, and then wait, as commit 904fd14f did | An independent tester (a model), on deploys and MQTT, broke both halves. Answers twice as long as their readings reached the bound, and the deadlock was back after 762 of 1,080. And photos that went through the broker to an unread output never stayed in their outbox, so they were taken until the Body refused every input, a door's too. |

**Cost.** Past the bound, an input in a loop loses messages, even if the loop would have ended by itself. Each new leader measures the growth afresh. In a full Body, each message from an output to a full input takes a walk through the program.

**Tests.** `TestAFullBodyDrainsThoughItsInputReadsItsOutputsTopic`, `TestAFullBodyDrainsThoughItsAnswersAreLongerAndComeBack` and `TestAnOutputWaitsForAFullInputThatDoesNotLeadBackToIt` each failed before their fixes. `TestALoopThatDoublesItsMessagesThroughTheBrokerStops` shows the bound.

**What is left.** Another independent tester (a model) measured the drop. With messages that doubled in size at each of two topics, and did not circle, 39 of 1,081 acknowledged readings were answered. `776ca872` answered 958 in one run.
The rule takes any way back for a loop, even one that a filter closes, and then drops the only copies. No further fix has been tried.
