# An upgrade that was run again kept a binary that had crashed

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The command was interrupted, and the new binary then crashed on one host, which went back by itself. The next run tried that host again without a word, and all kept the binary.

**Cause.** A run counted a host's failure only if it had itself seen the trial.

**Fix.** A host names the release that failed, and every run counts that until the operator gives `--retry`. A host that the command takes back for a trouble is told why, and remembers it in the same way.
A host of `776ca872` does not name the release. Its failure counts too, since a needless stop can be undone, and a kept binary cannot.

Counting a failure only while other hosts are on trial was rejected on paper: it misses a crash in the first wave, which has one host.

**Cost.** A second try at the same release needs `--retry`.

**What is left.** A host that falls silent on trial while no command runs looks, to the next run, like one that was off all along. The others may then keep the binary. The command still exits 1, and names that host.

**Test.** `TestAnUpgradeThatIsRunAgainCountsAFailureThatItMissed`, which failed before.
