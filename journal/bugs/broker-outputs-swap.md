# One output's ON passed another's OFF

**Found by** an independent tester (a model), on the Body's broker.

**How it showed.** One sensor fed a `route`, with one `mqtt_out` for ON and one for OFF. When it published "clear" and "motion" in one write, the lamp got ON and then OFF, with no fault and no report.

**Cause.** The broker emptied one outbox after another. And messages that entered together had one time, so nothing said which had come first.

**Fix.** Among outputs that share a source, and whose next values have one topic, the broker publishes the oldest ready value first. From version 5, an `mqtt_in` of the Body's broker that feeds such outputs gives the first 64 messages of each step a nanosecond each.
Other outputs still take turns. Commit 73ab1339 ordered them across topics too, and an independent tester (a model) saw a siren's commands expire behind another output's backlog.

**Cost.** Each of those is stored as a chunk of its own. Without that bound, a tester (a model) found that a Body held only a quarter as many small readings from bursts. It has not been timed.

**Tests.** `TestTwoOutputsOfOneSensorKeepItsOrder` failed before. `TestABacklogHoldsUpNoOutputOfItsSourceOnAnotherTopic` guards the fix.

**Still open.** Nothing waits for a value that is still on its way to the other output, and the values of one batch from any other source, or of a longer burst, have one time. A whole fix would make the broker a place where paths meet, at which one stuck path holds up the others. That has not been tried.
`TestTwoOutputsKeepTheOrderOfOneBatchFromAnotherSource` is marked to fail.
Outputs whose topics vary can swap too, since `lanesOf` reads only the next topic of each. An independent tester (a model) saw that in 5 of 10 batches of three messages. No test shows that case.
