# After `qos` went from 1 to 0 and back, a changed retained message never counted

**Found by** an independent tester (a model), on [the fix for stale retained messages](stale-retained.md), which brought it.

**How it showed.** At `qos = 0` the input missed a retained "open". It was edited back to 1, and stayed at "closed" for good.

**Cause.** The time without packet numbers was noted as a break when it began. A topic that was heard during it then passed for one that had missed nothing.

**Fix.** The break is noted when that time ends. Only a numbered message shows that a topic has been heard since, because the old subscription stands until it is renewed.

**Cost.** None.

**Test.** `TestARetainedMessageThatWasMissedAtQoS0CountsAfterAnEditBack`, which failed before.
