# One hang-up while connecting made a client speak MQTT 3.1.1

**Found by** an independent tester (a model), on connectors and custom kinds, as a lead.

**How it showed.** With the first connection cut, `mqtt_out` refused its broker as too old. An `mqtt_in` would have gone on without its window.

**Cause.** Some old brokers refuse version 5 by hanging up, so any hang-up counted as that.

**Fix.** After a hang-up the client sees whether the broker answers a guest in 3.1.1, and then tries 5 again. Only a second hang-up, or an answer, makes it go back.

**Cost.** Two more connections, each time, to an old broker that hangs up.

**Test.** `TestOneHangUpDoesNotMakeABrokerOld`, which failed before.
