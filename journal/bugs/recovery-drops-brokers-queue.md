# A recovered Body never got what the broker had kept

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Two of three holders were lost, five messages were published, and the survivor was recovered and released. They never came, and `errors` blamed a restart of the broker.

**Cause.** The client identifier was made from the Body's identity, so that a recovered copy would evict nobody. But a copy's sources are held until `release`, which says that the old Body has stopped.

**Fix.** The bookmark names the Body that began the session, and a recovered one goes on with it. A gap in the numbers is then reported as what the old Body took after the copy was made.

**Cost.** A copy that is released while the old Body runs takes its session, and each then misses messages, with a report.

**Test.** `TestARecoveredBodyGetsWhatTheBrokerKeptForTheOldOne`, which failed before.
