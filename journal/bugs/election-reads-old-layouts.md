# After two deploys, an election brought back what the first had written

**Found by** two independent testers (models), on whether replicas agree and on edits.

**How it showed.** Deploy, send some thousands of values, deploy again, and stop the leader. Good values failed with an index out of range, keys started afresh,
`rollback` deployed the wrong program, new gates started from an old present value, and a returning host was given no program. The holders then saved different lists of layouts, for good.

**Cause.** The overlay of unsaved keys indexes a step's writes lazily, and all others at once. But its lazy pass went over every write, so a program or layout that had been
written twice went back to its first value until the pass reached the second. An election runs that pass a slice at a time and stops wherever it is, so the answer depended on when a leader was found.

**Fix.** The lazy pass skips what was indexed at once. `SourceOf` also checks an archived text against its hash, since format 2 may have stored a wrong one,
and the comparison at the upgrade covers the stored layouts.

**Cost.** None measured. A program whose archived text was wrong can no longer be rolled back to; deploy its file.

**Test.** `TestLedgersWithOneLogAnswerAlike` gives one random log to ledgers that checkpoint, reopen, copy each other and index at random, and compares all that they answer. Without the fix, 39 of its 40 seeds fail.
