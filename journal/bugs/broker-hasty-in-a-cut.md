# A hasty client's messages were lost while its host had no leader

**Found by** an independent tester (a model), on deploys and MQTT. `776ca872` has it too.

**How it showed.** A device published and hung up without waiting for its CONNACK. While its host was cut off for 3 s, all 12 such messages were lost, and nothing reported that. A cut of 1 s cost none.

**Cause.** The host must ask the leader about the client's user. When that failed and the client had hung up, `Listener.persist` gave up without looking for messages behind the CONNECT.

**Fix.** From version 5 on, the host reads what such a client has left, and goes on asking. The broker then judges the connection [by its age](broker-hasty-publish.md#one-rule-for-every-connection).

**Cost.** Nobody has checked these clients' passwords yet, so a host keeps at most 32 MiB for them, and counts the rest. Of 2,500 connections in one cut, 2,046 were published in order within 0.5 s of its end, and 454 were reported.
When the cut-off host had the Body's address, three messages had been overtaken at the next owner, and each was reported.

**Test.** `TestAHastyMessageOutlastsItsHostsWaitForALeader`, which failed before.

## If that host dies

What a host keeps is only in its memory, and was lost unreported if it died before it had a leader.

**What no design can do.** In one run a client writes to a host just before that dies, and in another it writes nothing. Every member that is left, and the host's disk, are the same in both. So such a message can be neither kept nor counted.
Writing what waits to the disk would only narrow that moment, and would store the passwords of strangers. It was not built.

**Fix.** From version 5, each host that serves MQTT stays known to the broker, even without clients. When the broker gives it up, `losses` lists a possible loss.

**Cost.** One small commit for each such host at each election.

**Test.** `TestAHastyMessageThatDiesWithItsHostIsListedAsAPossibleLoss`, which failed before. It replaces one that demanded the message itself.
