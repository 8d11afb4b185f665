# The broker answered a ping ahead of unsaved packets

**Found by** a model that ran `mqtt_in` against the Body's own listener, and killed hosts.

**How it showed.** Messages counted twice after 4 of 8 kills. The client drops its receipts once a ping behind its PUBACKs is answered.

**Cause.** The listener answered pings by itself, at once. MQTT does not forbid that, but other brokers answer in order, and clients rely on it.

**Fix.** A ping that follows unsaved events of its connection goes through the broker as an event. Any other is answered at once, if the broker is in reach.
Sending every ping through the broker is simpler, but 1,000 idle devices would then cost some 30 commits a second.

**Test.** `TestAPingIsAnsweredOnlyAfterWhatCameBeforeIt`.
