# A keyed request entered twice when a new input took its input's name

**Found by** an independent tester (a model), on recent fixes. It came with [the fix that keeps keys through a rename](call-repeats-after-rename.md).

**How it showed.** One deploy renamed `bell` and added a new `bell`, while webhooks or calls with an `Idempotency-Key` were under way. Once repeated, some were in the new input twice.

**Cause.** The member hashed the key with the first name that it knew from before the deploy, while the leader opened the sender at the new input. The repeat had another hash.

**Fix.** The member looks at the first name again once the sender is open. If it has changed, the member sends nothing and answers 503.

**Cost.** A keyed request that meets such a deploy has to be sent again.

**Test.** `TestAKeyedWebhookEntersOnceThoughANewInputTakesItsName` failed before. A hook token now ends with such a takeover, so `TestAKeyedCallEntersOnceThoughANewInputTakesItsName` has a first try that is accepted. That one also passes without the fix, since a call fetches the latest program first, which leaves only a moment for the deploy.
