# An action was repeated after an edit had turned `repeatable` off

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** A server acted and answered 500. The owner turned `repeatable` off, and the edited block made the request once more.

**Cause.** The Body remembered that an attempt may have taken effect, but used that only to word a failure.

**Fix.** An effect that is not repeatable puts such a value in doubt.

**Cost.** The Body remembers only the last such value. So after a lost host, or with `parallel`, earlier ones that were never tried can go into doubt with it.

**Test.** `TestAnUnsureActionIsNotRepeatedOnceRepeatableIsOff`, which failed before.
