# A kept `mqtt_in` repeated a retained press unasked

**Found by** an independent tester (a model), who tried to break [an earlier fix](rollback-repeats-a-retained-press.md).

**How it showed.** A retained press moved a door twice: once after the rollback of a move from Mosquitto to the Body's broker, and once after a deploy moved a topic from one `mqtt_in` to another. The deploy named the effect, and did not ask.

**Cause.** The question went by inputs that came or went as a whole, and not by what each reads.

**Fix.** The deploy works out which topics each input gains and gives up. At another broker it gains them all. It asks if a rollback has an input gain any, or if one gains what another gives up.

**Wrong guess.** At first any topic that returned in a rollback asked. But the Body's broker remembers what a kept input has had, as `TestAnInputCountsEachRetainedMessageOnceThroughEditsAndRestarts` showed by failing, so that case does not.

**Test.** `TestADeployAsksBeforeAKeptInputReadsRetainedMessagesAgain` failed before.
