# Paho over WebSocket was taken for a page from the internet

**Found by** an independent tester (a model), on MQTT's specification.

**How it showed.** An anonymous Paho client at a VPN's address was let in over TCP, and refused over WebSocket.

**Cause.** The listener assumed that only browsers send `Origin`. Paho sends the host and port that it dialled.

**Fix.** An origin that is the very socket which was dialled is no page, since that socket serves none. Names under `.lan`, which many routers hand out, count as the home's.

An origin that merely equals the request's `Host` stays foreign. A page from the internet can point its own name at the broker's address, so a client that dials a public name needs a password.

**Cost.** None.

**Test.** `TestAClientThatNamesTheBrokerAsItsOriginIsNoPage`, which fails with the two conditions taken out.
