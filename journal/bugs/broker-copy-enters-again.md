# Copied retained messages entered an input a second time

**Found by** an independent tester (a model).

**How it showed.** An `mqtt_in` read Mosquitto. After `mqtt copy` and a deploy without its `broker` attribute, a button's retained press of long ago entered again. The manual at first asked for the other order.

**Cause.** To the Body's broker the input was new, and a new filter brings the retained messages that the input has not had. Nothing said that it had had these elsewhere.

**Fix.** The deploy marks an inbox that moves from another broker, and the broker marks what was copied. Such an input skips the copies under the filters that it arrives with, so both orders give the same.
Hiding copies from all inputs would have left a first program without the home's state. Hiding all retained messages from a moved input would have lost those of devices that moved first.

**Cost.** A filter that is added in the very deploy that moves the input brings no copies either.

**Test.** `TestAnInputThatMovesToTheOwnBrokerCountsNoCopy`, which failed before.
