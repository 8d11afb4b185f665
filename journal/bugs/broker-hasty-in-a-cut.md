# A hasty client's messages were lost while its host had no leader

**Found by** an independent tester (a model), on deploys and MQTT. `776ca872` has it too.

**How it showed.** A device published and hung up without waiting for its CONNACK. While its host was cut off for 3 s, all 12 such messages were lost, and nothing reported that. A cut of 1 s cost none.

**Cause.** The host must ask the leader about the client's user. When that failed and the client had hung up, `Listener.persist` gave up without looking for messages behind the CONNECT.

**Fix.** From version 5 on, the host reads what such a client has left, and goes on asking. The broker then judges the connection [by its age](broker-hasty-publish.md#one-rule-for-every-connection).

**Cost.** Nobody has checked these clients' passwords yet, so a host keeps at most 32 MiB for them, and counts the rest. Of 2,500 connections in one cut, 2,046 were published in order within 0.5 s of its end, and 454 were reported.
When the cut-off host had the Body's address, three messages had been overtaken at the next owner, and each was reported.

**Test.** `TestAHastyMessageOutlastsItsHostsWaitForALeader`, which failed before.

**Still open.** What a host keeps is only in its memory, and is lost unreported if it dies before it has a leader. None of it was acknowledged. No fix has been tried; a note in the host's folder could at least bring a report.
`TestAHastyMessageOutlastsTheDeathOfAHostWithoutALeader` is marked to fail.
