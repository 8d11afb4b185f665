# The last host at home gave up the address

**Found by** an independent tester (a model), in a record of real hosts. `3b4e5495` has it too.

**How it showed.** A server and a Pi were at home, and the third holder came in through the relay. When the Pi was lost, the server still had a majority, but served none of 10 publishes at the Body's address.

**Cause.** A host counted as outside the home whenever it needed a relay to reach a majority. That is as true of the one that stays as of the one that has left.

**Fix.** A host remembers the router that it had when it last reached a majority without a relay, and is outside only behind another. A host that has just started has no such memory.
It is at home if it is the only one in touch that stays on, besides a remote holder, as is a server after a power cut at night.

| Option | Why it lost (argued) |
|---|---|
| Only rank such a host lower | A laptop in a café with the same numbers would take the address there, and serve MQTT to strangers. |
| Count the remote holder as a neighbour | That laptop would then be at home whenever it reached the co-op. |

**What is left.** The memory is not saved. If the server also restarts while the Pi is lost, it and a third holder that stays on in another house each see the same, and neither takes the address until the Pi is back.

**Test.** `TestAHostThatNeedsARelayIsOutsideOnlyIfItHasLeftTheHome` failed before. `TestAServerThatRestartsWhileItsNeighbourIsLostKnowsThatItIsHome` is marked to fail.
