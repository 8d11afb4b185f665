# A recovered broker repeated commands and swallowed new ones

**Found by** a model that used a Body after its backup, and then recovered it.

**How it showed.** A queued "unlock" went to the lock a second time, with nothing in `status`. A new QoS 2 message was acknowledged, and reached nobody.

**Cause.** Sessions went back to the time of the backup, while the clients' sides of them did not. The new message reused a packet identifier that the backup had as unreleased.

**Fix.** The first leader of the new Body forgets those identifiers, and each client's next CONNACK says that no session is present, so the client forgets its own.
A Body whose broker has queues is recovered as held. Each queue is reported, and is sent only after `release`.

| Option | Why not |
|---|---|
| End all sessions at a recovery | Acknowledged messages that the backup has would be lost for certain, even if the old Body never ran again. |
| Put each queued message in doubt, as actions are | It is the better end, but needs a way to settle the broker's doubts. Today the owner can only release a queue whole, or erase it with a clean session. |

**Cost.** While the Body is held, newer messages for such a client wait behind the old ones.

**Test.** `TestARecoveryRepeatsNothingUnaskedAndSwallowsNoNewMessage`.

**A second case.** A held Body's inputs had no subscriptions, so a device's message was acknowledged and never reached the program. They now keep them, and only the feed waits for the release
(`TestARecoveredProgramLeavesItsBrokerAloneUntilItIsReleased`).
