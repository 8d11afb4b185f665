# A program could be far larger than a holder's `allow disk`

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** With 2 MiB allowed and a module of 12 MB, the host's data took 31 MiB, and nothing said so.

**Cause.** The limit counts state and values. Earlier programs had a quarter of the share, and the running one only its own limit of 16 MiB.

**Fix.** A deploy is refused if the program alone passes the least share.

**A second fix.** A Body could still take its share twice, once in values and once in program. The running program and the kept ones now come off the share. They leave the values an eighth at least, or a deploy could make a Body full with nothing that could be read to empty it.

**Cost.** A Body with large programs is full sooner. Programs that take over seven eighths of a share still take the Body past it, by up to three eighths.

**Test.** `TestAProgramMustFitAHoldersShare` and `TestAProgramAndItsValuesFitOneShareOfDisk`, which failed before.
`TestAProgramThatFillsItsShareLeavesNoRoomForValues` is marked to fail.
