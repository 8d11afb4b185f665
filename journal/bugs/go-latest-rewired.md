# A Go kind's slot kept the value of a source that it no longer read

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** After a field was rewired, the kind still emitted the old source's 99.

**Cause.** The fix for [combine](combine-keeps-wrong-field.md) applied only to built-in kinds.

**Fix.** It applies to any state that is a record of one list for each slot, as `Builder.Latest` says.

**Cost.** None.

**Test.** `TestAGoKindsSlotFollowsItsSource`.
