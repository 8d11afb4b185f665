# A renamed input that is removed and returns can forget its keys

**Found by** an independent tester (a model), on recent fixes.

**How it shows.** `a` is renamed to `b`, which takes a webhook with an `Idempotency-Key`. One deploy removes `b` and adds an `a`, and the next brings `b` back beside it. A repeat of the webhook enters again.

**Cause.** Keys are hashed with [an input's first name](call-repeats-after-rename.md). The new `a` takes that name while `b` is away, so `b` gets another when it returns.

**Fix.** From language 6, no newcomer takes the first name of a removed input. The view already kept those names, so nothing more is stored. It forgets them once it has over 10,000.

**Test.** `TestARenamedInputThatReturnsBesideItsFirstNameKeepsItsKeys`, which failed before.
As first written it failed with the fix too: its third deploy restored the name `first` directly, which counts as a rename back, so the input that returned really was a new one. It now has an unrelated deploy in between.
