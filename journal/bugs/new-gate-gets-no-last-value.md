# A new gate got no last value from its `mqtt_in`

**Found by** an independent tester (a model), on the fixes for [edited connectors](payload-read-by-new-program.md), which brought it.

**How it showed.** A deploy added a gate by an input that had last heard "ON". The gate stayed shut, and nothing said so.
It took either two earlier deploys, one for the broker's address and one for `emit`, or a later message on a dropped topic.

**Cause.** The last message keeps its first stamp, so two edits looked like one that changed both halves, and the refusal was discarded.
A message of a dropped topic was saved with its topic, by which the ledger tells a device's value from a notice.

**Fix.** A last message is judged by its topic, and not by its broker's address. A last value that is refused or cannot be read is reported in `errors`.
A dropped topic is saved within the notice, since the ledger's rule is part of the stored format.

**Cost.** If another broker has the same topic in another format, and has yet to send on it, a new gate gets the old broker's message as the new block reads it.
A `sensor` whose address and reading have both changed since its last line still gives no last value, but says so.

**Tests.** `TestALastMessageFillsAGateUnlessBothItsAddressAndItsReadingHaveChanged` and `TestAMessageOfADroppedTopicIsNotTheLastValue`, which failed before.

**Undone in part.** That cost was a wrong answer, as an independent tester (a model) showed on real hosts, and on `914c486` too. One deploy moved an input to a broker that reports Fahrenheit, with an `emit` to suit, and the next added a gate.
The old broker's 20 °C opened it as frost, unreported. A stamp cannot tell another broker from a new address of the same one.
So the exception for the broker's address is gone. Such a last value is refused and reported, as a sensor's is. `TestANewGateDoesNotReadAnOldBrokersMessageWithTheNewEmit` failed before.
