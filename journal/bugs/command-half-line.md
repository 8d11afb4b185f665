# A command that ended in mid-line gave half a reading (open for its first output)

**Found by** an independent tester (a model), on connectors.

**How it showed.** A sensor's command relayed a device's stream. The connection closed after `215` and the `2` of `216`, and both 215 and 2 were saved.

**Cause.** A clean exit ended the last line, for the sake of commands that print one value without a newline. Relays exit cleanly too.

**Fix.** Once a command has ended a line, what it leaves unfinished is a failed reading, in that run and in later ones.

**What stays open.** Before that, a relay that is cut off in its first line gives the same bytes and status as `curl` with a whole answer. Refusing both would stop such a command for good.
The habit is not kept in the bookmark, since it would outlive an edit of the command.

**Cost.** A command that prints several lines must end the last one too.

**Test.** `TestACommandThatEndsItsLinesGivesNoHalfOne`, which failed before. `TestTheFirstOutputOfARelayIsNotSavedInPart` is an expected failure.
