# A command that ended in mid-line gave half a reading

**Found by** an independent tester (a model), on connectors.

**How it showed.** A sensor's command relayed a device's stream. The connection closed after `215` and the `2` of `216`, and both 215 and 2 were saved.

**Cause.** A clean exit ended the last line, for the sake of commands that print one value without a newline. Relays exit cleanly too.

**What failed.** The first fix refused an unfinished line only once the command had ended another. A relay that was cut off in its first line still gave half a reading, since it has the same bytes and status as `curl` with a whole answer.

**Fix.** Without `every`, a line needs its newline. What is left over goes to `errors` with its text. With `every`, the whole output is the reading, as before.

**Cost.** A command that prints one value without a newline needs `every`, or an `echo` after it.

**Test.** `TestACommandThatEndsItsLinesGivesNoHalfOne`, and `TestTheFirstOutputOfARelayIsNotSavedInPart`, which was an expected failure before.
