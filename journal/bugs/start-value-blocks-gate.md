# A start value went ahead of older values, and a gate dropped every alarm

**Found by** an independent tester (a model), on the core.

**How it showed.** A `variable` and a `gate` by it were deployed while their host was off. It was armed, three doors opened, and it was disarmed. The host came back and gave no alarm.

**Cause.** A first call was dated at the plan that placed it. The start value so headed its stream with an origin later than all behind it, and the gate took the doors first.

**Fix.** The ledger notes the time of the deploy, and a first call has that. A component that has yet to run keeps the time of the deploy that added it. What the call emits ages from the plan, as before.

**Test.** `TestAStartValueHasItsPlaceAtTheDeployThatAddedIt`, which failed before.
