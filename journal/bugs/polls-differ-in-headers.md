# Requests that differed only in a header were skipped as equal polls

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** A repeatable `http` sent each tick's time in a header. The ticks of an outage of 8 s never reached the server, and nothing said so.

**Cause.** Polls were compared in the form that dates answers, which leaves out headers because they may hold a passing token.

**Fix.** They are compared by the whole order, without its cause.

**Cost.** Polls whose header changes with each tick now pile up during an outage, as those with a changing query do.

**Test.** The case with a header in `TestOnlyAnActionThatAsksTheSameCanStandForAnother`, which failed before.
