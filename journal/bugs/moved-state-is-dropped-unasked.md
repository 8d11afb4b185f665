# A restore dropped a state that the copy had whole, and asked nothing

**Found by** an independent tester (a model), on real hosts. It came with [the fix of another bug](missing-key-rewinds-the-restore.md), though `78350ae1` never asked at all.

**How it showed.** A history had 20 small values, and then took a large one that the uplink had yet to carry. A plain `recover` gave none of the 20, where `--prefer state` gave all from the same file.

**Cause.** The restore asked only if a missing key had an earlier form. But a state can move to a new key, as when a history gathers its values, so that was a guess at whether going back gains anything.

**Fix.** It asks whenever the two answers differ. The record of earlier forms is deleted.
To ask only if the component had any state earlier would have been another guess, since the values that went into the key may have waited upstream.

**Cost.** A key that was written once and never arrived now takes `--prefer values` too. `TestAKeyThatTheCopyHasInNoFormCostsNoOtherValue` gives that answer, and requires the same values as before.

**Test.** `TestAStateThatHasMovedToAMissingKeyIsNotDroppedUnasked` failed before.
