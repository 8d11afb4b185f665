# A screen's summary kept smoke from its siren

**Found by** an independent tester (a model), who read `fefd5b19` and then ran it on two hosts. No release had it.

**How it showed.** A `merge` of smoke and a laptop's photos went to a siren, and also to a `combine` for a screen. With the laptop away and one photo stuck, "FIRE" did not reach the siren.

**Cause.** To [keep a gate's settings in order](stuck-value-overtaken-before-a-gate.md), every join that could reach a `by` or a combine's field held all its sources, and so all its readers.

**Fix.** Only a `variable` holds its other readers. Any other join that leads to an output or effect lets values pass, and the gate or combine reports those that come out of turn.

**Test.** `TestAnotherReaderDoesNotKeepSmokeFromItsSiren`.
