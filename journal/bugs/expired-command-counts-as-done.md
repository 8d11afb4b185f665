# A command that expired while it waited for its subscriber counted as done

**Found by** an independent tester (a model), at Mosquitto.

**How it showed.** Mosquitto restarted, and a lamp had yet to subscribe again. An OFF waited for it and passed its `expiry`. `errors` stayed empty, and `losses` had only a possible loss, without the value.

**Cause.** [An earlier fix](mqtt-out-misses-restart.md) took an unheard action that was about to expire for done, so that a topic which nobody reads would raise no trouble.

**Fix.** That exception is gone. The action expires like any other, and goes to `errors` with its value.
Keeping it for a host's first contact was the other option. But that is also what follows a power cut, when a lamp is likeliest to be late.

**Cost.** An output with an `expiry`, whose topic nobody reads, reports failures in Mosquitto's first minute. If it may not read the uptime, it does so in its own first minute, which can fail the trial of an upgrade.

**Test.** `TestACommandThatExpiresWhileItWaitsForASubscriberIsReported` failed before. It replaces a case that had required the value to count as done.
