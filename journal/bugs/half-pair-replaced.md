# `"\ud800"` was saved as U+FFFD

**Found by** an independent tester (a model), as a lead on webhooks.

**How it showed.** A value with half of a surrogate pair was called saved, and came out changed. Bytes that are not UTF-8 were already refused.

**Cause.** The JSON decoder replaces such an escape without a word.

**Fix.** JSON that is sent to an input is refused for it, by a webhook with 400. Devices' payloads and `jsondecode` are as before, since running programs depend on them.

**Cost.** A named sender that had saved such a line cannot compare it on a rerun, so its earlier lines are `unknown`.

**Test.** `TestHalfOfASurrogatePairIsRefusedAndNotReplaced`, which failed before.
