# A drill threw the home off its outside broker

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A held Body connected to the broker of an `mqtt_out`, with the home's login. A Mosquitto that gives a login one connection then closed the home's.

**Cause.** An `mqtt_out` keeps a connection from the start of its tenure, to notice the broker's restarts. The hold stopped probes and actions, and this was neither.

**Fix.** An effect is told that its tenure has begun only once the Body is not held. The other calls into a built-in source or effect either check the hold already, or only close what is open.

**Cost.** None.

**Test.** `TestADrillMakesNoConnectionToAnOutsideBroker`, which failed before. It also has an `mqtt_in` and an announcement.
