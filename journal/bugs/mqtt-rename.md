# Renaming an `mqtt_in` lost messages, and a rollback repeated them

**Found by** an independent tester (a model), on MQTT.

**How it showed.** The output had 1-97, 104-379, and then 98-647.

**Cause.** The client identifier was a hash of the component's name.

**Fix.** The bookmark holds the session's name: random for a new input, and for an old one [the name that it had at the upgrade](upgrade-drops-mqtt-session.md). The Body's identity
that began the session still goes into the identifier, [also after a recovery](recovery-drops-brokers-queue.md).

**Cost.** An input that is removed and put back leaves its old session on the broker until that expires. In a shared subscription, that [lost messages](mqtt-orphan-takes-its-share.md).

**Test.** `TestASessionOutlivesItsInputsNameAndItsBrokersAddress`, which failed before, as did `TestNumberedMessagesComeOnceAndInOrderThroughEditsMovesAndStops`
on real hosts.
