# A program could be far larger than a holder's `allow disk`

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** With 2 MiB allowed and a module of 12 MB, the host's data took 31 MiB, and nothing said so.

**Cause.** The limit counts state and values. Earlier programs had a quarter of the share, and the running one only its own limit of 16 MiB.

**Fix.** A deploy is refused if the program alone passes the least share.

**What lost.** Counting it with the values would let a deploy make a Body full, with nothing that could be read to empty it.

**Cost.** A Body can still take its share twice over: once in values and once in program.

**Test.** `TestAProgramMustFitAHoldersShare`, which failed before.

**Still open.** No further fix has been tried for the double share. `TestAProgramAndItsValuesFitOneShareOfDisk` is marked to fail.
