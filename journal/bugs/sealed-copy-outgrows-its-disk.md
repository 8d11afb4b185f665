# A sealed copy filled its disk, and took 2.5 times its `allow disk`

**Found by** an independent tester (a model), on real hosts.

**How it showed.** With 143 MiB of state, a remote holder's disk of 500 MiB ended with 15 MiB free. It refused the base that alone could free its log, and one loss then stopped the home. With 300 MiB allowed, another took 750 MiB.

**Cause.** A base was due when the log was twice the state, and the old base stays until the new is whole. That takes four times the state, while the limits gave a blind holder as much as any other.

**Options,** all argued.

| Option | Verdict |
|---|---|
| Keep the pace of bases, and quarter the limit | It wastes most of the room. |
| Always send a base when the log is half the state | Four times the bases, also for homes far below their limit |
| Delete the old base first | The last copy would be gone meanwhile. |
| **Halve the limit, and send bases sooner only near it** | Chosen |

**Fix.** A blind holder's limit is five sixteenths of its `allow disk`, or of its free room together with what it holds. A base is due once the log and the state come to one and a half times that limit.

**Measured,** in one run each. The holder took at most 264 MiB of the 300 allowed, and the disk of 500 MiB kept 270 free and served after the loss.

**Cost.** Such a home may store half as much. At its limit it uploads two bytes of base for each of log, in place of half a byte. Large values count alike, though most need room only once.

**Tests.** `TestTheLogAndTwoBasesFitInABlindReplicasDisk` and `TestABlindHoldersAllowanceLeavesRoomForTwoBases` both failed with the former rules.

## The log

On an uplink that was too slow for both, the log went on growing and starved the base that would have trimmed it.
Now the leader sends no entry while the log ahead of it would leave no room for two bases. The base then has the whole uplink.

| Option | Verdict |
|---|---|
| The holder refuses, as it does on a full disk (argued) | The refused entries would still take the uplink, and a new leader that needs this holder could never open, and so never send the base. |
| **The leader holds entries back, unless commits may be waiting for this holder** | Chosen. No home stops for it. |

A holder that the home cannot save without still gets every entry, and can pass its allowance while that lasts. The home's own limit bounds what is stored, but not the log.
To hold those entries back too would stop the home for a whole upload. Its inputs would have to be slowed instead, which is not built. `TestTheLogOfAHolderThatIsNeededKeepsToItsRoom` is marked to fail.

`TestTheLogWaitsForABaseOnceItFillsItsRoomUnlessTheHomeNeedsIt` failed before, with three times the log that fits.
