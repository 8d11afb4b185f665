# `discover` passed over filters that change a reading

**Found by** two independent testers (models), on a household's day and on outside formats.

**How it showed.** Under `int(base=16)`, `01E3` was read as 1000. Under `default('OFF')`, a leak never ended.

**Cause.** Seven filters counted as harmless by name, whatever their arguments. Even bare, `int` and `round` change a reading. A guard was dropped too if it tested another field than the one that was picked.

**Fix.** `int`, `float` and `round` are translated. Others pass only with arguments that change nothing for the reading's type, and otherwise the reading is left out by name.
`default('OFF')` is not translated to `coalesce`, because a block cannot tell an absent field from `null` or `unknown`, and would make up a reading for those. The common `float(0)` keeps its block, and a comment says that the 0 is left out.

**Cost.** Some templates that gave a nearly right block now give none.

**Test.** `TestEachFilterIsFollowedOrNamed`, which failed before.
