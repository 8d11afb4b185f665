# A new connection drops what its client's last one had just sent (open)

**Found by** an independent tester (a model), on the Body's broker.

**How it shows.** A device connects, publishes at QoS 0 and disconnects at once, and then does the same at another host. One of the two hosts had a link of 30 ms.
Of 40 messages, 19 were dropped without a report, and the device's will was published 19 times. A message with QoS 1 or 2 is not acknowledged in this case, so its client sends it again.

**Cause.** The second CONNECT reaches the leader first, and fences the older connection. The broker then ignores that connection's PUBLISH and DISCONNECT, and takes it for broken.

**Fix.** Not attempted. The fence is what keeps each publisher's messages in order. To keep both, the new connection would have to wait until the old one's host had passed on all that it holds.
That would delay the very device that has left a failed host.

**Test.** `TestAMessageThatASlowHostHoldsOutlastsItsClientsNextConnection` pauses the first host, and is an expected failure.
