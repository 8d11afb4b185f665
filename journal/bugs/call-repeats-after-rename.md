# A call enters twice if it is repeated under its input's new name

**Found by** an independent tester (a model), on clients and connectors.

**How it shows.** A call timed out, a deploy renamed its input, and the caller repeated it there with the same `Idempotency-Key`. One order of two seats sold four.

**Cause.** The call's id, which also names its sender, is a hash that includes the input's name.

**Fix.** From version 5, the view keeps the first name of each renamed input, and calls and webhooks hash that. An input that was never renamed keeps its hashes through the upgrade.
A newcomer that takes such a name gets another first name, so that the two do not mistake each other's answers.

**Not chosen.** Without any name, two inputs that share an output would mistake each other's answers. With the id of the input's stream, every repeat that spans the rise to version 5 would enter twice.

**Cost.** The view has one entry for each renamed input. A rename at version 4 still forgets the keys, since the released hosts must work out the same hash.

**Test.** `TestACallEntersOnceThoughItIsRepeatedUnderANewName`, which also has a webhook, a second rename and a newcomer.

**Closed.** What was left needed a Body that runs at version 4, and none does any more.
