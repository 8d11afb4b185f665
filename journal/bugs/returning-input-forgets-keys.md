# A renamed input that is removed and returns can forget its keys (open)

**Found by** an independent tester (a model), on recent fixes.

**How it shows.** `a` is renamed to `b`, which takes a webhook with an `Idempotency-Key`. One deploy removes `b` and adds an `a`, and the next brings `b` back beside it. A repeat of the webhook enters again.

**Cause.** Keys are hashed with [an input's first name](call-repeats-after-rename.md). The new `a` takes that name while `b` is away, so `b` gets another when it returns.

**Still open.** No fix has been tried. The first names of removed inputs could stay reserved, so that no newcomer takes them.

**Test.** `TestARenamedInputThatReturnsBesideItsFirstNameKeepsItsKeys` is marked to fail.
