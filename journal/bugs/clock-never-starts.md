# A clock that was deployed with a bad variable never started

**Found by** an independent tester (a model), who read how clocks follow variables.

**How it showed.** A `schedule` or `during` was added while its variable held `""`. One error was reported. After the variable was mended it still had no timer, also after a restart.

**Cause.** A clock ignores changes until it has begun, since a deploy gives it the variables first. Its `Begin` failed and so saved nothing, and nothing calls that again.

**Fix.** `Begin` reports the bad value, and saves that the clock waits. Each change of a variable then tries again, and is kept even if another variable is still bad.
Going back to the variables' starts was the other option, but an alarm clock would then ring at a time that nobody had set.

**Test.** `TestAClockThatIsDeployedWithBadVariablesStartsOnceTheyAreMended`, which failed before for both kinds.
