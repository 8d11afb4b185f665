# A new `combine` started from a value that was still on its way

**Found by** an independent tester (a model), on the core.

**How it showed.** 2, 3 and 4 waited for a map. A `combine` that was added behind it gave 4, 2, 3, 4.

**Cause.** Only a slot that kept its connection was left to the values on their way.

**Fix.** So is every slot of a component that emits for its slots.

**A fix that failed.** At first any waiting value counted. Another tester showed that one of another key, which a filter then dropped, left the field empty. With keys, only the key's own now counts.

**Cost.** Such a `combine` gives nothing until the first of those values has come.

**Tests.** `TestANewCombineDoesNotGoBackToValuesThatAreOnTheirWay` and `TestAKeysPresentValueFillsASlotThoughAnotherKeysIsOnItsWay`, which failed before.
