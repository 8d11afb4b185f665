# A recovered Body could not be released while a value waited for a worker

**Found by** a review of the code (by a model), of all that a held Body starts.

**How it showed.** A backup had a value on its way through a `worker` to an effect. `release` refused for good, since the worker had yet to catch up.

**Cause.** A held Body probes nothing, so that it touches no device. Workers came later and use the same probes, and a host starts none that it has not probed.

**Fix.** The hold skips only the probes of sources and effects. A worker runs like any other component, and the action that follows from it ends in doubt.

**Cost.** A drill starts the program's workers, on hosts that offer `exec`. One that acts on a device by itself, against the manual's advice, does so in a drill too.

**Test.** `TestAWorkerCatchesUpWhileItsBodyIsHeld`, which failed before.
