# A program could be far larger than a holder's `allow disk`

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** With 2 MiB allowed and a module of 12 MB, the host's data took 31 MiB, and nothing said so.

**Cause.** The limit counts state and values. Earlier programs had a quarter of the share, and the running one only its own limit of 16 MiB.

**Fix.** A deploy is refused if the program alone passes the least share.

**A second fix.** A Body could still take its share twice, once in values and once in program. The running program and the kept ones now come off the share. They leave the values an eighth at least, or a deploy could make a Body full with nothing that could be read to empty it.

**A third fix.** That eighth came on top of a program that filled the share, and of the quarter for kept ones. A deploy or rollback is now refused unless the program and those that would be kept fit in the other seven eighths.
Dropping kept programs to make room would refuse less, but it changes what a released record means.

**Cost.** A Body with large programs is full sooner, and a program of over five eighths of a share can be refused. An operator who lowers a share below what is stored deletes nothing by that.

**Test.** `TestAProgramMustFitAHoldersShare`, `TestAProgramAndItsValuesFitOneShareOfDisk` and `TestProgramsMustLeaveAnEighthOfAShareForValues`, which failed before.
The last replaces a marked test that deployed such a program and wanted its values refused, which would have left a Body that takes nothing.
