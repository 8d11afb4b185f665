# Idle watchers made webhooks answer 429

**Found by** an independent tester (a model), on guards and limits.

**How it showed.** With 256 streams open by a `watch` token, a webhook got 429 and the code `overloaded`, which the manual does not list.

**Cause.** A webhook took one of the places of streams, which may keep theirs for ever.

**Fix.** Webhooks have 256 places of their own, and answer 503 past them. Every limit answers `busy`, and one table has the codes that reach HTTP.

**Cost.** None.

**Test.** `TestWatchersLeaveRoomForWebhooks`, which failed before.
