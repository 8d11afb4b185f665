# A watchdog whose wait follows a variable did not start after an edit

**Found by** an independent tester (a model), on the fixes to order and edits. `776ca872` has it too.

**How it showed.** A deploy took the `key` off such a watchdog, or made one of a `debounce`. No value came, and after four times its wait it had emitted nothing. With a constant wait, or in a fresh deploy, it fired.

**Cause.** The first wait is started when the block's `NAME.variables` begins. Its configuration did not say whether the block waits from the start, so the deploy kept it, and it did not begin again.

**Fix.** From language 5, that configuration names the kind whose first wait it starts. So the deploy counts it as edited, in a Body and in `bodyline test`.
To begin it at every plan while its block has no timer was rejected, since a wait that fails would be reported each time.

**Cost.** The first deploy in language 5 lists such a component as edited, which also starts a watchdog that had been left idle.

**Tests.** `TestAWatchdogStartsWhenADeployTakesItsKeyAway` and `TestAWatchdogStartsInThePlaceOfADebounce`, which both failed before.
