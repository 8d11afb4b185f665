# A broker's new address erased an `mqtt_in`'s queue

**Found by** an independent tester (a model), on MQTT.

**How it showed.** 50 queued messages were gone after the edit, and nothing was reported.

**Cause.** Another spelling of the address was taken for another broker, and answered with a clean start, which deleted the input's own session.

**Fix.** The input always tries its session first, and no clean start is left. If the broker at a new address lacks it, that is reported and the input takes a
new name, so that going back does not bring what the first broker has gathered since.

**Cost.** A true change of broker is now reported in `errors`.

**Test.** `TestASessionOutlivesItsInputsNameAndItsBrokersAddress` and `TestAnotherBrokerIsReportedAndGoingBackBringsNothingStale`, which failed before.
