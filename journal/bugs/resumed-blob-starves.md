# A large value that a restart had broken off never reached the remote holder

**Found by** the simulator's story `sealed-copy-restores`, in about one seed of forty.

**How it showed.** The holder restarted amid a blob, while newer blobs kept the uplink full. That blob was still not whole a minute later, so the copy stood still.

**Cause.** A store asks last for the pieces that their maker has already given out, since another peer will soon have those. Pieces that were lost with the connection counted as given, and newer blobs always had some that were not.

**Fix.** A store with one peer reports nothing as given. The leader's store of sealed blobs always has one. By reading, a holder at home can still put such pieces off while its link is full, but it can also get them from a third.

**Test.** `TestALargeValueThatARestartBrokeOffIsNotPassedForEver` failed in both its seeds.
