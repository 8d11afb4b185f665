# A message enters two inputs in another order once it has waited

`3b4e5495` has it too.

**Found by** an independent tester (a model), who sent the same payloads to two builds through a kill of the leader, and compared every output. Those behind a comparison of two inputs differed from run to run.

**How it shows.** One sensor's message enters `lux`, whose topic is `z/+`, and `motion`, whose topic is `z/hall`. A gate judges `motion` by `lux`, on three real hosts.

| Messages | Judged by the same message | By the one before |
|---|---|---|
| One by one, or in bursts | 0 | 2,400 |
| A burst through a kill of the leader | 808 | 192 |

With `z/hall` in both inputs, all 3,400 were judged by the same message. Nothing is lost, and different messages keep their order.

**Cause.** A message that enters at once goes to its inputs in the order in which `route` meets their filters in the tree. From their queues, `feedInOrder` breaks the tie by the order of the lineup, or by which input last had a turn.

**Fix.** From version 6 both ways go by the program's order, which its author can see and change. That changes which reading some deployed gates see, so the changelog has the step.
The other option was to give waiting messages the tree's order, which would have changed no live result. But nobody can read that order off a program, and it would take another walk of the tree for each message that has waited.

**Test.** `TestAMessageEntersTwoInputsInOneOrderWhetherOrNotItHasWaited` failed before. In the tester's script, all 3,400 values are now judged by the same message, with either pair of filters.
