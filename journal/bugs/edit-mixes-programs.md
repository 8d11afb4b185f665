# A waiting value was carried out half by each program (still open for `mqtt_out` and `file`)

**Found by** an independent tester (a model), on effects.

**How it showed.** A part of the path moved from `url_path` into `url`, and the server got it twice.

**Cause.** The order held what the old expressions gave, and was joined to the new constants.

**Fix.** `http`, `request`, `notify` and `exec` make the order again from [its cause](request-widened.md) when they act. If the value no longer fits, or is over
1 MiB and was left out, the old order stands while the URL, method or command is the same, and fails otherwise. A `file` that has lost its `line` quotes the
waiting text, to keep its JSON whole.

**What failed.** The orders of `mqtt_out`, `file` and `log` are plain text, with no room for a cause, so they keep their old topic and text and go to the new
broker or path. Hiding it in the text would show in `errors` and `losses`. A new type for them would make the next deploy discard what waits. Letting the old
program finish would send a stuck value to the address that the edit was meant to correct.

**Cost.** An order's expressions are computed twice.

**Test.** `TestAWaitingValueKeepsItsMeaningThroughAnEdit` and `TestAWaitingCommandGetsTheNewProgramsArguments`, which failed before.
`TestAWaitingPublicationIsCarriedOutByOneProgram` is an expected failure.
