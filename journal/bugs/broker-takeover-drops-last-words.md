# A new connection dropped what its client's last one had just sent

**Found by** an independent tester (a model), on the Body's broker.

**How it showed.** A device connected, published at QoS 0 and disconnected at once, and then did the same at another host. One of the two hosts had a link of 30 ms.
Of 40 messages, 19 were dropped without a report, and the device's will was published 19 times. A script that ran three times at one host lost 3,744 of 9,000.

**Cause.** The second CONNECT reached the leader first, and fenced the older connection. The broker then ignored that connection's PUBLISH and DISCONNECT, and took it for broken.

**Fix.** The new connection is saved as the session's successor, and gets its CONNACK once the old one's listener has read the socket dry. The fear had been that this delays a device which has left a failed host.
But the leader gives such a host up in about a tenth of a second, and the wait ends then. The old connection lives on as a former session, whose QoS 0 messages count until the client publishes again, and are reported after that.

**A wrong guess.** The listener first shut down the socket's reading side, which on Linux gives what has arrived and then the end. The script still lost 3,092 of 9,000: the rest was in the client's kernel, and was answered with a reset.
The listener now writes and shuts nothing until the socket has been quiet for 10 ms, and the script loses none. Mosquitto 2.0 delivered 3,059 of the 9,000.

**Cost.** A takeover takes a round trip, a commit and 10 ms longer.

**Tests.** `TestAMessageThatASlowHostHoldsOutlastsItsClientsNextConnection`, `TestAScriptThatRunsAgainAtOnceLosesNothingAtQoS0`, `TestANewConnectionWaitsForTheLastWordsOfTheOld` and `TestLastWordsFromAHostThatWasAwayCountUnlessTheyWerePassed`.
