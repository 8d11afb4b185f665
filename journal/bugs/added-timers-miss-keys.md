# An edit that added timers missed most keys

**Found by** an independent tester (a model), on real hosts.

**How it showed.** A `window` held a value under each of 20,000 keys, and a deploy gave it a `for`. Only 9,810 were emitted, and the deploy said only "edited". A `script` that gained a `deadline` did the same.

**Cause.** A component cannot list its keys, so the deploy listed them. Every holder does that as it applies the record, so the list was cut at 1 MiB.

**Options.** The deploy could refuse, or ask. That is truthful, but leaves the owner of a large state no way to make the edit. It was not built.

**Fix.** The deploy only notes that timers are owed. The component's host then gets the keys from the leader in pages of up to 4,096, and makes a call for each page, before it takes any value.
A new plan starts the pages again, which is harmless, since keys that have a timer are skipped. A deploy in an older log is applied as it was, and its component also gets the pages if it has yet to run.

**Cost.** The component waits a round trip for each page, and one more. It was not timed.

**Test.** `TestEveryKeyGetsTheTimerThatAnEditAdds`, which also makes a plan half way.
