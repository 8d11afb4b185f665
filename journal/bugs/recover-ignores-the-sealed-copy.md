# `recover` dropped values that the sealed copy had, or pointed at the blind holder

**Found by** two independent testers (models), on real hosts.

**How it showed.** A server and the co-op saved 90 values while the laptop was off. The server died, and `recover --yes` on the laptop kept 10 of 100 without a word. Under `holders one` it said "recover there" of the co-op, which cannot.

**Cause.** `recover` asks the survivors for their status, which a remote holder does not give. The running host noted the holder's log only while the two were no majority, even if that majority had to wait.

**Fix.** A host notes each meeting with the remote holder that has no leader: the later of the two logs' ends. So `recover` knows whether they have met since its own last entry.
If the holder had more, or they have not met, it refuses, and gives the commands that restore the sealed copy. `--without` overrides that, and a host that holds alone is not asked.

The other option was a route on which the holder tells its log's end. Holders of `78350ae1` lack it, and a stopped host may reach the holder only through a relay.

**What remains.** The others may have gone on after the meeting, while this host was off. So a recovery that succeeds names the sealed copy too.

**Tests.** `TestRecoverNamesTheSealedCopyThatHasMore` and `TestASurvivorIsComparedWithTheBlindHolder`.
