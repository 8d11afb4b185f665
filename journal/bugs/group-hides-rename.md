# A `renamed_from` on a group's use hid later renames inside the group

**Found by** an independent tester (a model), following up leads on edits and time.

**How it showed.** With `cellar` renamed to `gas` long before, renaming `sum` to `total` inside the group removed `gas.sum` and discarded its state.

**Cause.** The two renames made one former name, `cellar.sum`, which was never looked for in any other form.

**Fix.** The former name is resolved level by level: at each, the present name counts if it is deployed, and else the former.

**Test.** `TestRenamesOfAGroupAndInsideItCountApart`, which failed before.
