# A command that gives one event and exits was started later and later

**Found by** an independent tester (a model), on connectors.

**How it showed.** A sensor's command waited for an event, printed it and exited with 0, as `inotifywait` does. It was started again after 1, 2, 4, 8 s and so on, up to 5 minutes, while `status` said that no host could run it.

**Cause.** Every end of a command was a failure of the source, and one within 10 s counted against the host.

**Fix.** A command that gave a line and succeeded is started again within the same run, at most once a second. `losses` lists the gaps as possible losses. Any other end is a failure, as before.

**Cost.** A command that prints and exits at once now gives a reading each second.

**Test.** `TestACommandThatExitsWellIsStartedAgainUnlessItGaveNothing`, which failed before.
