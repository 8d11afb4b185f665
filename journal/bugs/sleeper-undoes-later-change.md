# A change that had timed out was carried out over a later one

**Found by** an independent tester (a model), on edits.

**How it showed.** `set limit 1MiB` timed out on a host that fell asleep. `set limit 8GiB` was confirmed elsewhere. When the host woke, the limit was 1 MiB. The same held for `offer`, and for a deploy that was followed by another and a rollback.

**Cause.** The gateway repeated every unanswered operation, however old, and a command said nothing of when it was made.

**Fix.** A command names a log index from while its client waited, and the leader refuses it if its subject has changed since. The gateway also drops what waited for a leader while its client left ([callers](../callers.md)).

**Cost.** One more round trip to the leader for each such request.

**Test.** `TestAnAbandonedRequestDoesNotUndoALaterOne`, which failed before.
