# An output waited for an input that its own backlog had blocked

**Found by** an independent tester (a model), on MQTT. It came with [the fix that made outputs wait in a full Body](broker-drops-on-a-full-disk.md), and was never released.

**How it showed.** A program read `home/#` and published to `home/lamp/set`. A backlog filled the Body while a host was away, and moved to the output when that returned.
There it stayed, with every host up: one of 1,085 readings got its answer.

**Cause.** A full Body blocks the inputs that feed its largest backlog. The output waited for room in every subscriber, and that blocked input was one of them.

**Fix.** An output waits for a full input only if that input feeds a large backlog and does not lead back to the output. Topics are computed, so the broker notes which full inputs each output has reached, and follows those steps as well as the program's connections.
A quarter past its limit, a Body blocks every input, perhaps because of this very output's backlog. So an input that is blocked only for that reason holds up no output.

| Option | Why not |
|---|---|
| Always dropping a full input's copy, as the release does | It loses saved values where waiting or moving them would do. |
| Sparing only the inputs that are upstream of the output in the program | Two branches that answer each other's topics would still wait for each other. |
| Bounding only the copies for further inputs, as commit e00f7f4c did | A loop of one input and two outputs doubles without any such copy. It stored 121 MiB after eight seconds, with a limit of 8 MiB. |
| Letting every output pass until the Body has grown by half, and then wait, as commit 904fd14f did | An independent tester (a model), on deploys and MQTT, broke both halves. Answers twice as long as their readings reached the bound, and the deadlock was back after 762 of 1,080. And photos that went through the broker to an unread output never stayed in their outbox, so they were taken until the Body refused every input, a door's too. |

**Cost.** In a full Body, each message from an output to a full input takes a walk through the program.

**Tests.** `TestAFullBodyDrainsThoughItsInputReadsItsOutputsTopic`, `TestAFullBodyDrainsThoughItsAnswersAreLongerAndComeBack` and `TestAnOutputWaitsForAFullInputThatDoesNotLeadBackToIt` each failed before their fixes. `TestALoopThatDoublesItsMessagesThroughTheBrokerStops` shows the bound.

## A loop that ended by itself lost its backlog

**Found by** another independent tester (a model), with a record of requests.

**How it showed.** Messages doubled in size at each of two topics, and a filter ended them when they came back. Of 1,081 acknowledged readings, 39 were answered. `776ca872` answered 958 in one run.

**Causes.** There were two, and the tester's reading had found only the lesser.

1. The fix above took any way back for a loop, and dropped the inputs' copies once the Body had grown by half of its limit. That cost some 130 readings.
2. The longer answers took the Body past 9/8 of its limit, where a subscriber may borrow nothing. The lamp was reading, but it overflowed after 1 MiB, and its session ended. That is where the 39 came from, as the error stream showed.

**Fix.** The broker no longer drops in a loop. It waits, as the program's own loops do, and only if messages really go round. A value that entered the program before the jam began cannot be on its second turn,
so a ring counts only if each of its outputs has had a newer one. Growth is measured from then. An output that is working off what fills the Body also waits for a subscriber that reads. The inputs of that backlog are refused, so the wait ends.

| Option | Why not |
|---|---|
| A larger bound on bytes | Some program's answers are always longer. |
| Counting messages in place of bytes | A block that splits a reading into ten looks like a loop. |
| Keeping the jam's start only in the leader's memory | It was built first. One election took a doubling loop from 18 to 43 MiB, with a limit of 8. From version 5 on it is stored, and the same run went from 20 to 21. |

**Cost.** A doubling loop stops at about 20 MiB where it stopped at 14, and a backlog may grow by as much as one turn makes of it. A loop that would end after several growing turns waits for the owner.

**Tests.** `TestAFullBodyLosesNothingInALoopThatEndsByItself` and `TestANewLeaderGivesAGrowingLoopNoMoreRoom` failed before. The test of the doubling loop used to expect the report of a drop, and now expects that of the wait.

## A chain was taken for a loop

**Found by** an independent tester (a model), on the fix above, commit 760c5c1f.

**How it showed.** One input read `home/#`, and each reading passed it three times, at twice the length each time. No value passed an output twice, but the second output waited for good in a full Body.

**Cause.** That output had values newer than the jam, and led back to its own input, which was all that a ring needed.

**Fix.** An output does not count as going round until it has published one and a half times as many values as another has sent towards it from before the jam.
An exact count was tried first, and stranded 16 of 300 readings, which had been under way when the jam began.

**Cost.** A true loop runs a little longer. With a limit of 8 MiB, the host's folder ended at 80 MiB in place of 76 for a loop of two outputs, and at 152 in place of 140 for one of ten.

**Test.** `TestAFullBodyDrainsAChainThatPassesOneInputAtEachStep`, which failed before.

### A chain that forked

That count is a guess, and a new leader starts it again. So a chain whose messages grew in both number and size still waited until the owner raised the limit.

**Fix.** A value keeps the time at which it entered the program, and the broker chooses that time. During a jam it notes, by that time, which outputs each message has passed. A value whose *trail* lacks an output is not going round at that output, and one whose trail has it is.
A new leader begins the trails anew, unless messages had been seen to go round. Having each value carry its turns would have changed the format of every value for the sake of this rare case.

**Cost.** During a jam the leader keeps up to 131,072 trails in memory.
A loop of several steps looks like a chain for its first turn. Under commit 28e2eeb8, an independent tester (a model) saw one with three steps of four outputs reach 301 MiB under a limit of 8.
Commit f8bdc402 therefore suspected a step with over two and a half times the messages of the first. That loop then stopped at 102 MiB, against 56 without trails.
It was undone, since another tester (a model) showed that a plain scene of three lamps then stopped a full Body. We prefer that a sound program works, and a runaway one grows further. `TestAStepThatMultipliesItsMessagesIsNoLoop` and, on a real host, `TestASceneOfThreeLampsIsNotTakenForALoop` fail with that commit's rule.
Commit e6f99e43 also stopped a chain that used one output twice, as a further tester (a model) found. An output may again pass half of its own backlog a second time before it is suspect (`TestAnOutputMayPassHalfOfItsOwnBacklogAgain`).

An independent tester (a model), on the Body's broker, broke the count both ways. A chain stopped if four outputs shared its first step. And a backlog of tiny readings let a loop of pictures reach over 200 MiB under a limit of 8, which is 22 MiB once the trail alone decides.

**Tests.** `TestAChainThatForksIsNotTakenForALoop` and `TestABacklogOfSmallValuesGivesAGrowingLoopNoMoreRoom`, which failed before.

A timer, as in `delay`, gave a value a new time, so the count still decided for such values, and a chain that forked behind one waited until the owner raised the limit.

### A loop that multiplied in several steps

Trails began with the jam, so such a loop got one more whole turn. With two steps of six outputs and a limit of 1 MiB, it stopped at 50 MiB.

**A fix that was undone.** Commit 33d0929b kept a second trail even while the Body had room, and took a value that had already repeated an output as going round at once. The same loop then stopped at 5 MiB.
But an independent tester (a model) had small jobs pass one output three times and end in a long answer. The answers filled the Body, and their output stopped for good, though nothing went round any more.
As before, we prefer that a sound program works. `TestJobsThatWentRoundBeforeTheBodyFilledAreFinished` fails with that commit.

## One ceiling

Five rounds of counts and trails each mended one program and broke another, because a loop cannot be told from a chain until it has gone round. The tests named in the last two sections went with that code, or were rewritten.

**Fix.** Nothing is guessed or stored. Once the Body has four times its limit, an output waits for every full input, and the report says to raise the limit or break the loop. Below that, it waits only for an input that fills the Body and does not lead back to it.
That deletes the trails, the counts and the stored jam.

| Program, with a limit of 1 MiB | Before | Now |
|---|---|---|
| Two steps of six outputs that go round | Stopped at 50 MiB | Stays under 7 MiB |
| A backlog of 2.4 MB that a chain makes eight times as long | Drained | Waits for the owner, and then loses nothing |

**Cost.** This is the design of commit 904fd14f with a higher bound, and it has that one's price. A sound program whose answers come back to its input waits for the owner if they take a full Body past the ceiling. Five tests of such programs had to grow less, or raise the limit.
We prefer a rule that an owner can work out, with a report that names the remedy.

**Tests.** `TestALoopThatMultipliesItsMessagesStopsNearItsBound` and `TestSuchALoopStopsNearItsBoundIfItBeginsInAFullBody` failed before. `TestAFullBodyDrainsAChainThatStaysBelowTheCeiling` and `TestAChainThatOutgrowsTheCeilingWaitsAndLosesNothing` show both sides of the ceiling.
