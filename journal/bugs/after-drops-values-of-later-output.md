# After `recover`, `recv --after` destroyed values of an output that was younger than the backup

**Found by** an independent tester (a model), on the fixes to clients.

**How it showed.** An output was added after the backup, and read up to 20. In the recovered Body the same program was deployed, and `--after 20` acknowledged 20 new values unseen.

**Cause.** Recovery distrusted only the numbers of the outputs that the backup had.

**Fix.** In a recovered Body, an output under a name that is new, or was given up before the backup, starts distrusted too.

**Cost.** In such a Body, a reader of a new output must first resume from a number that has been acknowledged, such as 0.

**Test.** `TestANumberIsRefusedForAnOutputThatIsYoungerThanTheBackup`.
