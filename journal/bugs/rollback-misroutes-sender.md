# After a rollback over a rename, a named sender's values entered another input

**Found by** an independent tester (a model), on whether replicas agree.

**How it showed.** An input was renamed to the name of a removed one, and the program rolled back. The sender's values were `saved`, and came out of the other input.
A holder that had restarted put them in the right one, rejected every step from then on, and forked the Body when it led.

**Cause.** Each sender caches its inbox, and the cache was valid for as long as the graph was the same object. The cache itself kept the old graph alive, so a rollback
brought the same object back, while the rename had changed the sender's input. No checkpoint has the cache.

**Fix.** The cache names both things that it depends on, the graph and the input. Clearing it in `rename` would have done too, but would need every later writer of `Sender.Input` to remember.

**Cost.** One comparison of strings for each send.

**Test.** `TestARollbackOverARenameSendsToTheRightInput` fails without it. The random test of ledgers does not reach this order of deploys.
