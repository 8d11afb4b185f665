# A call enters twice if it is repeated under its input's new name

**Found by** an independent tester (a model), on clients and connectors.

**How it shows.** A call timed out, a deploy renamed its input, and the caller repeated it there with the same `Idempotency-Key`. One order of two seats sold four.

**Cause.** The call's id, which also names its sender, is a hash that includes the input's name.

**Still open.** No fix has been built. Without the name, two inputs that share an output would mistake each other's answers. With the id of the input's stream, every repeat that spans the rise to version 5 would enter twice.
An input could keep the name that it had before its first rename, as [an effect does](token-rename.md).

**Test.** `TestACallEntersOnceThoughItIsRepeatedUnderANewName` is marked to fail.
