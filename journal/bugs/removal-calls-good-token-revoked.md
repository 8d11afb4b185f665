# A webhook was told that its good token was revoked

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Webhooks that were under way at a host when it was removed got 401, in five removals of six. A device does not send those again. Later ones rightly got 503.

**Cause.** A grant that ended always gave the same reason, though a removed host knows nothing about the token.

**Fix.** `Grant.Denial` tells the two cases apart.

**Cost.** None.

**Test.** `TestWebhooksThatAreUnderWayAtARemovedHostAreSentElsewhere`, which failed before. Its first form raced 16 devices against the removal, and passed without the fix. It now holds one request open with `Expect: 100-continue`.
