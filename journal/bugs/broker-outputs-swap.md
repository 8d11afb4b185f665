# One output's ON passed another's OFF

**Found by** an independent tester (a model), on the Body's broker.

**How it showed.** One sensor fed a `route`, with one `mqtt_out` for ON and one for OFF. When it published "clear" and "motion" in one write, the lamp got ON and then OFF, with no fault and no report.

**Cause.** The broker emptied one outbox after another. And messages that entered together had one time, so nothing said which had come first.

**Fix.** Among outputs that share a source, and whose next values have one topic, the broker publishes the oldest ready value first. From version 5, an `mqtt_in` of the Body's broker that feeds such outputs gives the first 64 messages of each step a nanosecond each.
Other outputs still take turns. Commit 73ab1339 ordered them across topics too, and an independent tester (a model) saw a siren's commands expire behind another output's backlog.

**Cost.** Each of those is stored as a chunk of its own. Without that bound, a tester (a model) found that a Body held only a quarter as many small readings from bursts. It has not been timed.

**Tests.** `TestTwoOutputsOfOneSensorKeepItsOrder` failed before. `TestABacklogHoldsUpNoOutputOfItsSourceOnAnotherTopic` guards the fix.

## Batches from other sources, and topics that vary

The values of one batch from any other source, or of a longer burst, had one time. And outputs were sorted only by the topic of their next values, so those whose topics varied could swap too. An independent tester (a model) saw that in 5 of 10 batches of three messages.

**Fix.** In a program of version 5, values keep their exact origins on the way to outputs that have the same one source, as they do on the way to where paths meet. The broker compares those.
It orders outputs together if any of the values that they have read, up to 64 KiB each, have a topic in common. Paths with a join were left out, since a join with exact origins also moves the values that it has passed over.

**Cost.** Such values carry a few more bytes. It has not been timed.

**Tests.** `TestTwoOutputsKeepTheOrderOfOneBatchFromAnotherSource` and `TestTwoOutputsWhoseTopicsVaryKeepTheOrderOfALongBurst` failed before.

Nothing then waited for a value that was still on its way to the other output, and the values of one batch could swap behind a join.

## Very many topics

**Found by** an independent tester (a model), on recent fixes. A hundred outputs of one source, each with 10,000 computed topics, took over 45 s for what had taken 2.4 s, and another client's acknowledgements took 0.2 s.

**Cause.** Each step went through every topic that the outputs had read.

**Fix.** A step goes through at most 16,384 topics of a family. Outputs with more than their share of those are ordered together, and are only asked for the others' topics. The same run now takes 5.1 s.

**Cost.** A backlog at one such output holds up the later values of another, even if they have no topic in common.

**Test.** `TestOutputsWithVeryManyTopicsKeepTheOrderOfOneThatTheyShare` guards the order, and passed before too. No test in the project times this.

## The broker is a meeting

**Fix.** From version 6, a program records which topics each output can publish to: a constant, or the fixed start and end of a template, for each branch of a condition. Outputs that share a source and can share a topic are *kin*.
The analysis of joins sees a reader behind them, so their origins stay exact, and a join on their way may need [a choice](../join-choice.md). Before the broker publishes a value, it looks in the log for an older value or timer
of the same source between the fork and another of the kin, and for that one's first unread value. What is on the output's own way has been sorted by the time that it arrives.

| Other design | Why not (argued, not built) |
|---|---|
| Compile kin into one hidden output behind a `merge` | Each has its own outbox, expiry and reports, and a deploy would have to move waiting values between them. |
| Wait among all outputs of a source | A siren would wait for a stuck log, as in `73ab1339`. |
| Refuse two outputs on one topic | One for ON and one for OFF is how people write it. |

**What failed.** An output's first unread value could be marked as passing, which sorts first, while its own next value waited for the other output. That one then waited for the marked value, for good.
A test of random programs on a real host hung in 2 of its first 18. An unread value now counts as no older than those before it.

**Cost.** An output whose whole topic is computed is kin to every other of its source, so those wait for what is stuck on the way to it. `status` lists them as waiting. The look at the log has not been timed.

**Tests.** `TestEachSourceKeepsItsOrderOnATopicWhileComponentsComeAndGo` fails for 16 of 20 programs without the topics, and for none of 400 with them.
`TestAnOutputWaitsForAnOlderValueOnItsWayToAnother` and `TestTwoOutputsKeepTheOrderOfOneBatchBehindAJoin` were marked to fail. The simulator's programs have no kin yet.

## The siren's test did not always make a backlog

Under the race detector, `TestABacklogHoldsUpNoOutputOfItsSourceOnAnotherTopic` failed in 26 of 400 runs, and in 8 of 160 at `1a0b75b9`. Without the detector it passed 160 of 160.
By reading, a step published 128 of its messages, so the log could keep up with an input that came in portions, and the siren then rightly came last.
Its messages are now ten times as large, and it passed 87 of 87 under the detector.

It is a weak guard in either form. With all outputs in one lane, the old form failed in 5 of 30 runs and the new in 8 of 38, probably because the siren shares its time with the last of the log.

An independent tester (a model) then showed that the input's portions decide the siren's place, so no bound on that could tell the two apart.
`TestABacklogHoldsUpOnlyTheOutputsThatShareItsTopic` fills the log's outbox first, and runs the broker step by step. With one lane it fails each time, since the siren takes 30 steps, where it may take two.
