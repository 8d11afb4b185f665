# A worker whose count reached its PIN failed every later value

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** A worker had the secret `1234`, and counted in its state. Value 1,234 failed, with an entry in `errors`, and so did every later one.

**Cause.** Secrets are hidden in all of a worker's answer. The hidden count was no `int`, so the state stayed at 1,233, and the next value reached the PIN again.

**Why it stays.** This is the promises' limit that a reading which equals a secret is hidden like one. A worker that stores its PIN and one that has counted to it print the same bytes.
State is shown to every watcher and kept in backups, so leaving it alone would give away the first worker's secret. No change was made to the product, and there is no test. The manual now says that state counts too.
