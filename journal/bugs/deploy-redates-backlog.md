# A deploy gave its own time to the values in front of a wait that follows a variable

**Found by** an independent tester (a model), with a record of requests.

**How it showed.** Three values, seconds apart, waited in front of a `held` and a `debounce` with `for = linger`. A deploy renamed the variable, edited its `start`, or put it in place of a constant. All three then counted as having come at once, so the warning and two values never came out.

**Cause.** The pairer of such a wait emitted the variables whenever it began, which it did after each edit and with each present value. That emission had the time of the deploy, and a block's time never goes back.

**Fix.** Only a `watchdog` without a key needs that emission, and only to start its first wait. The pairers of other blocks no longer have a `Begin`. The leader briefs a pairer as begun if its block has a timer or state, and a pairer that has begun does not begin again for present values.

Letting the emission wait for older values was considered and not built. Those may be stuck on a host that is away, and a watchdog must start without them.

**Cost.** None is known. Nothing new is stored or sent.

**Test.** `TestValuesKeepTheirTimesThroughAnEditOfTheVariableThatTheirWaitFollows`, which failed before.
