# After a topic edit and a broker's crash, every message came twice

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** `home/door` was widened to `home/#`, and Mosquitto crashed before it next saved. From then on each message came twice, through restarts.

**Cause.** The broker's older copy had the old filter again, which the input had forgotten, and version 5 sends a copy for each filter.

**Fix.** The bookmark keeps the last 64 filters that it has given up, and each connection unsubscribes them first.

**Cost.** One more round trip to the broker at each start, for an input whose topics were ever edited.

**Test.** `TestABrokerThatCrashesBackBringsNoFilterBack`.
