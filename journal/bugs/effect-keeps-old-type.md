# After an edit of what it read, an effect went on rendering the old type

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** After `float` became `int`, the id 9007199254740993 was sent as 9007199254740992.

**Cause.** The effect counted as kept, so its tenure kept the old instance. Since [an order is made again from its cause](edit-mixes-programs.md), that converted each new value back.

**Fix.** A deploy ends the tenure of an effect whose sources change type.

**Cost.** Such an effect waits for its last action, as after an edit.

**Test.** `TestAnEffectThatReadsAnotherTypeGetsANewTenure`.
