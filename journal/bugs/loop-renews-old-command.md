# A loop's delay makes an old command new

This is open.

**Found by** an independent tester (a model), on a real host.

**How it shows.** A loop sends a command three times, a second apart, to an effect with an expiry of 2 s. After a restart of the host, a later turn acts 11.5 s after it was due, unreported. A `sequence` expires it.

**Cause.** The `delay` that closes a loop forgets a value's lateness. Otherwise one outage would leave an endless loop, such as a blinking light, late for ever, and all its actions would expire.

**A fix** must tell a loop that repeats one command from one that keeps time, which the program does not say. None was tried.

**Test.** `TestALoopsDelayKeepsACommandOld` is marked to fail.
