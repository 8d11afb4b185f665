# An edit between overlapping topics misses the messages of that moment

This is open.

**Found by** an independent tester (a model), who showed that [what we had called a limit](../mqtt-no-overlaps.md#where-the-gap-is-a-limit) is none at Mosquitto.

**How it shows.** An input at an outside broker is edited from `b/c` to `b/+`. A message that the broker routes between the two requests matches neither. The deploy asks first, and `losses` lists a possible loss.

**Cause.** The input ends the old filter before it adds the new one, since the other order can double a message.

**A fix** subscribes a second session to the new filter, publishes a marker on a private topic, and takes the old session up to the marker and the new one after it. That needs a stored handover which survives a host's death at each step.

**Test.** `TestAnEditBetweenOverlappingTopicsMissesNothingAtMosquitto` is marked to fail.
