# A power cut did not count towards a connected session's expiry

**Found by** an independent tester (a model), on the Body's broker.

**How it showed.** A lock asked for a session expiry of 10 s. Its host died, UNLOCK was published, and the other hosts lost power for 80 s. The lock then found its session, and got the command.

**Cause.** The expiry counted from when the broker noticed that the connection was lost, and it was not up to notice.

**Fix.** From version 5, while a connected session that can expire has messages that it has not confirmed, the broker stores the time every five seconds. The next broker learns from that how long none has run, and counts it towards the expiry of those sessions.
It forgets that if their host returns with its connections. A session that had no messages has none that could be old, and is spared as before.

Counting from when the host was last heard would have ended sessions too soon, and so lost messages, because an idle broker does not store that time.

**Cost.** One small write every five seconds while such messages wait, which is a commit of its own only if the Body is otherwise idle. Up to five seconds of an outage are not counted.

**Tests.** `TestAPowerCutCountsTowardsASessionsExpiry` failed before. `TestASessionOutlastsAShortOutageAfterALongSilence` and `TestAnOutageThatAConnectionOutlastsIsNoPartOfItsExpiry` guard the fix.
