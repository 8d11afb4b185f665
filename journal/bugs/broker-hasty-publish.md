# A message that followed its CONNECT at once was dropped

**Found by** an independent tester (a model), on MQTT's specification.

**How it showed.** A sensor with a lasting session wrote CONNECT, PUBLISH and DISCONNECT together and hung up, which MQTT allows. One of 60 messages arrived, and nothing was reported.

**Cause.** A CONNECT whose client has hung up [must not evict that client's later connection](broker-late-connect.md). The listener told such a CONNECT from a hasty client by one byte:
the session had to be clean, and the very next packet a PUBLISH.

**Fix.** Once the client has hung up, the kernel has all that it said. The listener reads that, and serves the connection if a message is anywhere in it.

A lasting session's messages of QoS 2 are left out. Its client keeps them until they are answered, so it may have completed them at another host while this one was paused, and they would then count twice.

**Cost.** Such a connection's packets are decoded twice.

**Test.** `TestAMessageThatFollowsItsConnectAtOnceIsPublished`, which failed before.

## Such connections were served out of order

**Found by** an independent tester (a model), on MQTT.

**How it showed.** A device wrote a retained `open` to a paused host, hung up, and had `shut` acknowledged elsewhere. When the first host woke, `open` replaced it. The fix above, commit 1d368afe, had extended this from clean sessions to lasting ones.
And at one healthy host, an election swapped the readings of a sensor that connected ten times a second.

**Cause.** The broker took the last CONNECT that reached it for the client's newest.

**Fix.** A host passes one client's connections on in the order in which it accepted them. For one that has hung up, it also says how long ago the kernel got its last byte.
The broker stores when and where each session's latest connection came. If that was at another host and over 50 ms later, it refuses the old one, and reports its messages.
The time of admission would not do: of two connections that had both waited, the second would seem older than the first.

A broker of version 4 cannot be told the age. There, a lasting client that has hung up is served only within 250 ms of its last byte, and otherwise ignored, as in the release.

**Cost.** A CONNECT can wait 15 ms for an earlier connection to say who it is. The old connection's messages are dropped even if the client has published nothing since.

**Tests.** `TestAHastyMessageAtAPausedHostDoesNotFollowALaterOne` and `TestAHastyClientsConnectionsToOneHostKeepTheirOrder`, which failed before, and `internal/core/broker/hasty_test.go`.

**Still open.** If the later session has ended, only the leader's memory has its arrival, and an election loses that. The old messages are then published. `TestANewLeaderKnowsOfALaterConnectionWhoseSessionHasEnded` shows it.
To store it, the broker would need a table of ended sessions, and a rule for emptying that. The same happens on macOS, whose kernel does not give the time of the last byte.

**Also open.** Another independent tester (a model) showed it for a device that never closes the old connection, as after a reset. `conn.abandoned` notes a silence only after a hang-up. No fix has been tried, and no test shows it.
