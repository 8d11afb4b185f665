# An outside broker's restart erased an announcement for good

**Found by** an independent tester (a model), on discovery.

**How it showed.** A Mosquitto without persistence restarted. The entity's description never came back, whether after a new value, a host's restart or an equal deploy.

**Cause.** Descriptions were published only at an edit, which relied on the broker to retain them for ever.

**Fix.** With an outside broker, `announce` adds the source `NAME.broker`. That keeps a connection and gives a reading each time that it makes one, for which the announcement repeats its descriptions and its last value.

A timer was rejected, since it would be either slow or never idle. So was having the publisher remember its messages, since that memory does not move with it, and does not mend [a restore](restore-leaves-announced-value-wrong.md).

**Cost.** Each such block has one more connection, and publishes twice when it is first deployed. A crash of its host lists a possible loss for `NAME.broker`. A broker that allows one connection for each login is refused for that part, as for an `mqtt_in`. The program must be deployed at version 5.

**Still open.** An independent tester (a model) found that this refusal makes `health` fail for good, though values still go out. `TestAnnouncingNeedsOnlyOneConnection` is marked to fail. No fix has been tried.

**Test.** `TestAValueIsAnnouncedAgainToABrokerThatHasForgottenIt` failed before.
