# The broker mistook which device had come back under a new id

**Found by** an independent tester (a model), on MQTT. All three came with [the first rule for twins](broker-guesses-failovers.md), commit 4ca076e9, and were never released.

| How it showed | Cause |
|---|---|
| A sensor's will never came, because of a neighbour that had connected long before. | The neighbour came while the sensor slept, and so stayed a possible twin. Session ids made it look later than the resumed connection. |
| After two hosts restarted in turn, a connected device was marked offline. | A twin had to be connected. The first connection used up the third, which left none for the second. |
| The same happened after an outage of three seconds. | The twin was forgotten when the old host returned, long before the keep-alive ended the dead connection. |

The rule marked only the newcomer, and looked for its partner when a will fell due. By then the evidence was gone.

**Fix.** A newcomer is the twin of the earlier connections with its will that were cut off when it came. It stays so until such a connection speaks on a steady host, however that connection ends.
For two seconds it also becomes the twin of those on other hosts that the leader then misses. One twin still stands for one will. If it is lost too, its own will or its own twin takes its place.

Nothing new is stored. A new leader starts with every connection cut off, and so finds the twins again from the newcomers' marks.

| Option | Why not |
|---|---|
| Withdrawing the old will as soon as a twin comes | An election cuts everybody off for a moment, so a living neighbour would lose its will for good. |
| Tying a twin to just one connection | For the same reason, it could be tied to a living neighbour instead of the lost connection. |

**Cost.** If a new neighbour connects while a host is away for [over a second](broker-pings-keep-no-will.md), and a device with the same will dies before its next packet, that will is withheld and reported. The broker cannot tell this from the third case above.

**Tests.** The first three in `internal/core/broker/wills_test.go`, which failed before.
