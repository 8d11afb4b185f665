# One missing key made a restore discard all that was saved after it

**Found by** an independent tester (a model), on real hosts. It came with [the fix of another bug](restored-state-emits-twice.md), and was in no release.

**How it showed.** A fold stored one picture, 200 small values followed, and one bit of the picture's file flipped at the co-op. The restore had 5 of 205 small values, where `78350ae1` has all.
With no damage, pictures that entered a `delay` faster than the uplink carried them made it leave out 43 of 60 seconds, where that release leaves out 2.

**Cause.** The restore preferred any earlier position with fewer missing keys. A position from before a key was written does not miss it, but does not have it either. Nor was there any way to get the later values.

**Fix.** The restore goes to the end of the log, and drops the missing keys with a report, unless the copy has an earlier form of one. Then it refuses until it is given `--prefer state` or `--prefer values`. [Sealed positions](../sealed-positions.md#who-chooses) has the options.
The two cases now give 205 of 205 values, and 58 of 60 seconds.

That rule [was still a guess](moved-state-is-dropped-unasked.md), and the restore now asks in both cases. `backup` [says what it leaves out](backup-hides-a-damaged-file.md).

**Tests.** `TestAKeyThatTheCopyHasInNoFormCostsNoOtherValue` and `TestACopyWithAStateFromBeforeItsLastValuesGivesTheOneThatItsOwnerPrefers` failed before.
