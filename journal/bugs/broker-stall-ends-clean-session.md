# A client that left a stalled Body lost its messages unreported

**Found by** an independent tester (a model), with a record of requests.

**How it showed.** The leader's disk stalled. A subscriber with a clean session heard nothing for 1.5 s, hung up and connected elsewhere. It missed 124 messages, and the only report spoke of QoS 0.

**Cause.** A leader goes on for two seconds after its disk stalls. In that time no host counts as lost, so the broker took the hang-up for the client's own doing, and ended its session.

**Fix.** From version 6, a host says whether it had owed the client an answer for a second or more when that hung up. Such a session is then [kept for a minute](../broker-failover.md), as if its host had been lost. Its will is published as before.

Reporting every clean session that ends with unconfirmed messages was the other option. It would have saved no message, and raised a trouble whenever a phone leaves the house.

**Test.** `TestAClientThatLeavesWhileTheBodyOwesItAnAnswerMissesNothing` failed before. The tester's run was not repeated.
