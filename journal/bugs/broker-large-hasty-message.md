# A large message from a hasty client can vanish

**Found by** an independent tester (a model), on MQTT. `776ca872` has it too.

**How it shows.** A camera wrote CONNECT, a message of 300 KB and DISCONNECT to a healthy host, and closed at once. About half of 20 such messages were lost, unreported.

**Likely cause.** The end of the data is still in the sender's kernel, so the host cannot see that the client has closed. Its CONNACK makes that kernel reset the connection and discard the rest.

**Still open.** No fix has been tried. The host could hold back the CONNACK while bytes keep coming, as `conn.yield` does for a connection that is taken over.

**Test.** `TestALargeHastyBurstIsPublishedToItsEnd` is marked to fail. It sends many messages, since a single one of 400 KB was lost in only five runs of eight.
