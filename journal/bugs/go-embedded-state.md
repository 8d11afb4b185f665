# A Go kind's state lost the fields of an embedded struct

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** With `struct{ counts; Last string }`, a counter gave 1, 1, 1, and no error.

**Cause.** The codec skipped an embedded type with a lower-case name. Types with only hidden fields, such as `big.Int`, likewise became empty records.

**Fix.** Such fields are promoted, as in `encoding/json`. What would be kept as nothing is refused.

**Cost.** The state's type of such a kind changes, so it needs a deploy.

**Test.** `TestACodecDropsNothingInSilence`.
