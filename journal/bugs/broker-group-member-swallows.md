# A group's absent member swallowed its messages

**Found by** two independent testers (models), one on the Body's broker and one on MQTT's specifications.

**How it showed.** Two members of a shared subscription were away, and one had subscribed at QoS 0. Of 100 acknowledged messages, one arrived, and nothing was reported.
In another run, a member that had left long ago took 19 of the 20 QoS 0 messages that the working member should have gathered during a failover.

**Cause.** With nobody in reach, the group chose the shortest queue. A member that discards what it is given always has the shortest.

**Fix.** Members are ranked by what would become of the message: taken now, kept, kept only for the minute of a failover, or lost. The length of the queue only breaks ties.
A full queue counts as losing it, so that member is passed over too, even for one that is away. Handing a message on uses the same ranking. A message above QoS 0 that every member would lose is reported.

**A second case.** An `mqtt_in` got a message twice if both a shared and a plain filter matched it. MQTT asks that for a client, but an input promises each message once. A group's choice of an input now joins that input's one copy.

**Cost.** Ranking takes a few comparisons for each member and message.

**Tests.** The three in `internal/core/broker/groups_test.go` and `TestAMessageEntersAnInputOnceThoughOneOfItsFiltersIsShared`, which all failed before.
