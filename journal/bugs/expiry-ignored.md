# `expiry` did nothing while an effect's server was down

**Found by** an independent tester (a model), on effects.

**How it showed.** With `expiry = "2s"`, values were published 12 s after they were saved, once the broker was back.

**Cause.** Age counted from the step that made the order. When every host withdraws, the effect's processor stops too, so values wait before it and become fresh
orders later.

**Fix.** An outbox's chunks carry the [origin](../order.md) of each value, and the driver counts from that.

**What failed.** A check in the processor alone allows twice the expiry: once before the order, and once after. A time in the order would change the type of
every deployed outbox.

**Cost.** Time spent in a backlog before the effect now counts too.

**Test.** `TestAValueAgesFromWhenItWasSavedThoughItIsHandedLater`, which fails with the fix taken out.
