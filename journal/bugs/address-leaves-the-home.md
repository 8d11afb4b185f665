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

**A second fix.** That memory was not saved. If the server also restarted while the Pi was lost, it and a third holder that stays on in another house each saw the same, and neither took the address until the Pi was back.
From version 6 each member saves that router in the view, with one record for each change. One that starts behind its saved router is at home. The rule for a host without memory stays, since a router may be replaced during a power cut.

**Test.** `TestAHostThatNeedsARelayIsOutsideOnlyIfItHasLeftTheHome` failed before. `TestAServerThatRestartsWhileItsNeighbourIsLostKnowsThatItIsHome` was marked to fail until the second fix.
