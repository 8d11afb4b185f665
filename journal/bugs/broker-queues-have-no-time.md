# A queued message had no time, so old commands were carried out

**Found by** an independent tester (a model), on the Body's broker.

## A lock opened 110 seconds late

**How it showed.** A lock's host failed, `UNLOCK` was published at QoS 0, and then the other hosts failed too. They returned after 100 s, and the lock got the command on a clean session.

**Cause.** The minute for which a lost session gathers messages began when a leader gave its host up. No leader did so until after the outage.

**Fix.** From version 5 on, a message that has to wait is stored with its arrival, and each listener with the time at which it was last heard. A client whose host has been unheard for over 65 s gets nothing older than that,
unless MQTT itself would have kept it.

**A first fix that failed.** It went by the message's age alone, at each new connection. The broker's fault test failed in 14 of 300 seeds: a slow reader that was away for a moment lost its backlog.
The second try failed in one seed, because a takeover lost the time at which the old host was heard. The test was right both times.

**Cost.** About ten bytes for each message that waits, and for each listener in a step.

**Test.** `TestACommandDoesNotOutlastItsMinuteThroughAPowerCut`, which failed before.
