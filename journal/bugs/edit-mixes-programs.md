# A waiting value was carried out half by each program (still open for `file`)

**Found by** an independent tester (a model), on effects.

**How it showed.** A part of the path moved from `url_path` into `url`, and the server got it twice.

**Cause.** The order held what the old expressions gave, and was joined to the new constants.

**Fix.** `http`, `request`, `notify`, `exec` and `mqtt_out` make the order again from [its cause](request-widened.md) when they act. If the value no longer fits, or is over
1 MiB and was left out, the old order stands while the URL, method, command or broker is the same, and fails otherwise. A `file` that has lost its `line` quotes the
waiting text, to keep its JSON whole. The order of an `mqtt_out` gained an optional field for the cause. A program from before format 3 is loaded with the old type, and its next deploy widens what waits.

**What failed.** The order of a `file` is plain text, with no room for a cause, so it keeps its old text and goes to the new
path. Hiding it in the text would show in `errors` and `losses`. Text does not widen to a record, so a new type would make the next deploy discard what waits, and break test cases that expect lines. Letting the old
program finish would send a stuck value to the address that the edit was meant to correct.

**Cost.** An order's expressions are computed twice, and it carries its value. The first deploy after the upgrade lists each `mqtt_out` as edited, and what waited before it keeps its topic.

**Test.** `TestAWaitingValueKeepsItsMeaningThroughAnEdit`, `TestAWaitingCommandGetsTheNewProgramsArguments` and `TestAWaitingPublicationIsCarriedOutByOneProgram`, which failed before.
`TestAWaitingLineIsWrittenByOneProgram` is an expected failure.
