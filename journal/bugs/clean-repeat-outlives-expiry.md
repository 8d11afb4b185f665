# A clean session's repeat got an expired command carried out

**Found by** an independent tester (a model), with Paho on three real hosts.

**How it showed.** Paho sent UNLOCK at QoS 1, got no answer, reconnected and repeated it. The lock, whose `expiry` was 5 s, opened 20 to 24 s late. After an outage, `errors` even said that the first sending had expired.
A review (by a model) showed two more such cases on the core: a repeat that its client held back over a connection of 3 s, and one behind 1,100 unheard answers in MQTT 3.1.1.

**Cause.** A repeat that no session could date counted as new. We had assumed that clean sessions repeat nothing, since MQTT tells them not to.

**Fix.** [One date](../one-date-for-repeats.md) bounds all of a session's repeats, and one that it does not bound is old.

**Tests.** `TestARepeatThatNothingBoundsCountsAsOld`, `TestARepeatThatWasHeldBackOverAConnectionKeepsItsAge` and `TestACommandWhoseFirstAnswerIsLostOnAOneWayLinkKeepsItsAge` failed before.
