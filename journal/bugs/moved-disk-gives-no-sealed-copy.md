# A sealed copy could not be had once the holder's disk had moved

**Found by** an independent tester (a model), on real hosts.

**How it showed.** The home was gone, and the co-op's disk went into other hardware, or its folder was copied. `backup` said that the host had no sealed copy.

**Cause.** A replica that may not vote loads nothing, and `backup` asked only the loaded replica.

**Fix.** Reading needs no standing. If no blind replica is at work, the host reads the copy straight from the store (`replica.SalvageSealed`), as `recover` does for a holder at home.

**What remains.** If the home lives, such a disk starts over and is refilled. Until the new base has come it gives its last base, without the log that followed. `recover` says how old that is, and refuses if a large program of that time has since been dropped. `TestABlindReplicaThatStartsOverGivesItsLogToo` is marked to fail.

**Tests.** `TestACopyOfTheCoopsFolderGivesTheSealedCopy` and `TestABlindReplicaThatStartsOverGivesItsLastBase`.
