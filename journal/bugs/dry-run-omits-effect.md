# `--dry-run` did not name an effect that the deploy set off

**Found by** an independent tester (a model), on live edits and timers.

**How it showed.** A `map` before a siren was rewired to a variable. The dry run listed the siren as kept, and the deploy sounded it.

**Cause.** Only effects that were themselves changed and primed got a note.

**Fix.** The preview follows what acts, and the first value of a new `variable` or `during`, down to every effect. A kept one is listed with the
action `kept`.

**Test.** `TestAPreviewNamesEachEffectThatWillAct`, which failed before.
