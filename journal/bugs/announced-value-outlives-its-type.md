# An announced value did not follow a change of its type

**Found by** an independent tester (a model), on discovery.

**How it showed.** A `migrate` turned 215 into 21.5, and the broker went on retaining 215. After that, or one more member in an enum, a restart of the broker left the value absent until it was next set.

**Cause.** A conversion emits nothing, so the announcement kept its copy of the old value, and would not repeat one of another type.
Nor was a new type an edit of the announcement, so the entity kept its old description, such as a select's options.

**Fix.** The type is part of the announcement's fingerprint. A deploy that converts the state of its source hands it that present value. It repeats a last value that only needs widening.

A slot, as a gate has for its `by`, would get present values with no new rule. It was rejected on paper, since a component with `Copies` and a slot counts as a pairer.

**Cost.** The planner of handovers names one kind. Such a deploy can publish the value twice. The program must be deployed at version 5.

**Test.** `TestAnAnnouncedValueFollowsAChangeOfItsType`, whose three cases failed before.
