# A short loss of the majority killed a pipe's writer, and gaps went unreported

**Found by** two independent testers (models), on sensors.

**How it showed.** The writer died of SIGPIPE, and no reading came again. At a serial port, 18 to 20 lines were missing. `losses` was empty in both.

**Cause.** A stopped sensor closed its device. Its tenure went on, so no loss was listed.

**Fix.** A pipe stays open and unread until 30 s after the tenure has ended, so its lines wait. Each run of a streaming sensor but the first lists a possible
loss.

**What failed.** Reading on into memory would take lines from a successor on the same machine, and lose them with the host.

**Cost.** One or two commits at each start. A writer blocks once the pipe is full.

**Test.** `TestAPipesWriterOutlivesAPauseOfItsSensor`, which failed before.
