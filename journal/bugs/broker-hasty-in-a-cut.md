# A hasty client's messages are lost while its host has no leader

**Found by** an independent tester (a model), on deploys and MQTT. It is still open, and `776ca872` has it too.

**How it shows.** A device publishes and hangs up without waiting for its CONNACK. While its host was cut off for 3 s, all 12 such messages were lost, and nothing reported that. A cut of 1 s cost none.

**Cause, from reading.** The host must ask the leader about the client's user. When that fails and the client has hung up, `Listener.persist` gives up without looking for messages behind the CONNECT.

**No fix has been tried.**

**Test.** `TestAHastyMessageOutlastsItsHostsWaitForALeader` pauses the other two hosts, and is marked to fail.
