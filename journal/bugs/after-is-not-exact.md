# The recipe for exactly once lost the value at hand

**Found by** an independent tester (a model), on the clients.

**How it showed.** A shell loop stored each line of `recv --json --after N` with its number. Killed while it worked on a line, and started again with the last number stored, it got the next value with `missed` 1, in 12 of 12 kills.

**Cause.** `recv` acknowledged a value once it had left the pipe, with or without `--after`. So `--after` cured repeats, and not losses.

**Fix.** With `--after`, `recv` at first acknowledged only what lay far behind the newest value. It now acknowledges [only what the consumer names](after-loses-behind-jq.md).

**What failed.** Acknowledging a value when the next has been read is exact only for a consumer that reads the pipe itself, and `| jq | while read` is the usual form. Acknowledging nothing is always exact, but a consumer that runs for months would fill the Body. The first version no longer waited for the pipe to empty, and so never noticed that its consumer had died.

**Cost.** Those printed values stay in the output, and a plain `recv` afterwards gets them again.

**Test.** `TestAConsumerThatKeepsItsPlaceGetsAgainWhatItReadButNeverUsed`, which failed before.
