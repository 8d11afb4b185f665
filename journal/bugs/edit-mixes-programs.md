# A waiting value was carried out half by each program

**Found by** an independent tester (a model), on effects.

**How it showed.** A part of the path moved from `url_path` into `url`, and the server got it twice.

**Cause.** The order held what the old expressions gave, and was joined to the new constants.

**Fix.** `http`, `request`, `notify`, `exec`, `file` and `mqtt_out` make the order again from [its cause](request-widened.md) when they act. If the value no longer fits, or is over
1 MiB and was left out, the old order stands while the URL, method, command, path or broker is the same, or, for a large one, [the expressions are](large-value-dropped-by-edit.md). It fails otherwise. A `file` that has lost its `line` quotes the
waiting text, to keep its JSON whole. The order of an `mqtt_out` gained an optional field for the cause. A program from before format 3 is loaded with the old type, and its next deploy widens what waits.

The order of a `file` was plain text, with no room for a cause. It is now a record, and the ledger widens text to it for that kind alone, by a deploy that no earlier
version could write. Test cases still expect the bare line.

**What lost.** Hiding the cause in the text would show in `errors` and `losses`. Letting the old program finish would send a stuck value to the address that the edit was meant to correct.

**Cost.** An order's expressions are computed twice, and it carries its value. The first deploy after the upgrade lists each `mqtt_out` and `file` as edited, and what waited before it keeps its topic or text.

**Test.** `TestAWaitingValueKeepsItsMeaningThroughAnEdit`, `TestAWaitingCommandGetsTheNewProgramsArguments` and `TestAWaitingPublicationIsCarriedOutByOneProgram`, which failed before.
`TestAWaitingLineIsWrittenByOneProgram` and `TestTheBareLinesThatWaitInAFileAreKept` did too.
