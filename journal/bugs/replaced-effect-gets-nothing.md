# A new effect got no present value if another of its kind was removed

**Found by** an independent tester (a model), following up leads on edits and time.

**How it showed.** A boiler's `http` was replaced by a heat pump's, with another server, which never heard that the heating was on.

**Cause.** Any removed effect of the same kind was taken for the new one under another name.

**Fix.** It is only if the rest of its block is the same too.

**Cost.** An effect that is both edited and renamed without `renamed_from` acts once more, as the dry run says.

**Test.** `TestAPreviewNamesEachEffectThatWillAct`, in its second half.
