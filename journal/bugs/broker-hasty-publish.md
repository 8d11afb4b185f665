# A message that followed its CONNECT at once was dropped

**Found by** an independent tester (a model), on MQTT's specification.

**How it showed.** A sensor with a lasting session wrote CONNECT, PUBLISH and DISCONNECT together and hung up, which MQTT allows. One of 60 messages arrived, and nothing was reported.

**Cause.** A CONNECT whose client has hung up [must not evict that client's later connection](broker-late-connect.md). The listener told such a CONNECT from a hasty client by one byte:
the session had to be clean, and the very next packet a PUBLISH.

**Fix.** Once the client has hung up, the kernel has all that it said. The listener reads that, and serves the connection if a message is anywhere in it.

A lasting session's messages of QoS 2 are left out. Its client keeps them until they are answered, so it may have completed them at another host while this one was paused, and they would then count twice.

**Cost.** Such a connection's packets are decoded twice. A lasting client that publishes before its CONNACK, gives up on a paused host and connects elsewhere is now evicted once when that host wakes, as a clean one already was.

**Test.** `TestAMessageThatFollowsItsConnectAtOnceIsPublished`, which failed before.
