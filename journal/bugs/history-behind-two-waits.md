# A history behind an `mqtt_in` and two waits dates a late value wrongly

**Found by** an independent tester (a model), on recent fixes to MQTT.

**How it shows.** A message of the Body's broker passes two waits of 2 s, and the host is lost for 8 s during the first. The history dates it at 10.7 s, where `a68050ff` gave 4.0 to 4.6 s.

**Cause.** Since `5cfa013f`, a history ignores the age of such a message, and so also the second wait's backdating.

**Why that change stays.** Without it, any meter's late messages change places in a history, with no wait in between.

**Fix.** [A birth](../births.md) says how much of its age is from outside the Body, and a history leaves out just that.

**Test.** `TestAHistoryDatesAMessageByItsEntryAndThePlannedWaits` failed before.
