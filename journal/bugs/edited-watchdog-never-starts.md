# A watchdog whose wait follows a variable does not start after an edit

**Found by** an independent tester (a model), on the fixes to order and edits. It is still open, and `776ca872` has it too.

**How it shows.** A deploy took the `key` off such a watchdog, or made one of a `debounce`. No value came, and after four times its wait it had emitted nothing. With a constant wait, or in a fresh deploy, it fired.

**Cause,** from reading. The first wait is started when the block's `NAME.variables` begins. Its configuration does not say whether the block waits from the start, so the deploy keeps it, and it does not begin again.

**No fix has been tried.** `pair` in `lang/program/variables.go` could put that fact into the configuration.

**Test.** `TestAWatchdogStartsWhenADeployTakesItsKeyAway/variable` is marked to fail.
