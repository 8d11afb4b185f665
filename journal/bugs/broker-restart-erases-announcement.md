# An outside broker's restart erased an announcement for good

**Found by** an independent tester (a model), on discovery.

**How it showed.** A Mosquitto without persistence restarted. The entity's description never came back, whether after a new value, a host's restart or an equal deploy.

**Cause.** Descriptions were published only at an edit, which relied on the broker to retain them for ever.

**Fix.** With an outside broker, `announce` adds the source `NAME.broker`. That keeps a connection and gives a reading each time that it makes one, for which the announcement repeats its descriptions and its last value.

A timer was rejected, since it would be either slow or never idle. So was having the publisher remember its messages, since that memory does not move with it, and does not mend [a restore](restore-leaves-announced-value-wrong.md).

**What failed.** At first each block kept a connection of its own, and refused a broker that gives a login only one. An independent tester (a model) found that this made `health` fail for good, though values still went out.
The blocks of one login now share a connection. If a second connection ends it or is refused, they keep none.
`9e590a15` had them repeat their announcements every 30 to 60 seconds there. Another tester (a model) found that a repeat could open a second connection, which cost a busy `mqtt_out` of that login up to 8 of 4,900 messages. So the repeats were taken out.

To watch the publisher's own connection would be quicker. But a client cannot always tell a restart from another connection of its login, so two blocks that published at once could set each other off for ever.

**Cost.** A host has one more connection for each login, and each block publishes twice when it is first deployed. A crash of its host lists a possible loss for `NAME.broker`. The program must be deployed at version 5.

## A broker that gives a login one connection

To keep no connection there meant that the entity was silently gone after the broker's restart. The refusal is back: `NAME.broker` does not run, and `health` names the setting to turn off, as it does for an `mqtt_in`. Values still go out meanwhile.
The other way was to have all of a login's outputs take turns on the watching connection. It was not built, since no `mqtt_in` works at such a broker either, so few homes can have one.

**Tests.** `TestAValueIsAnnouncedAgainToABrokerThatHasForgottenIt` and `TestAnnounceRefusesABrokerThatGivesALoginOneConnection` failed before. The second replaces one that demanded no refusal there, and a marked one that waited for the entity.
