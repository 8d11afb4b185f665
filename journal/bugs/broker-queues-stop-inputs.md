# The broker's queues filled a Body, and every input was blamed

**Found by** an independent tester (a model), on limits and a full Body.

**How it showed.** Two hundred absent sessions each queued 600 kB, in a Body with a limit of 64 MiB. A smoke alarm's input was refused, with "0 MiB of it at smoke".

**Cause.** A full Body blames each component that holds an eighth of the most that any does. When none held much, that was all of them, or whichever had a few bytes.

**Fix.** A component is not blamed if it holds less than 256 KiB and less than an eighth of what the broker does. Comparing with the broker alone would let a real backlog grow beside a subscriber that has borrowed room.

**Cost.** None. The queues can still fill the Body, since each session keeps 1 MiB. To shrink that would drop acknowledged messages, so their publishers are refused instead.

**Test.** `TestQueuesThatFillTheBodyStopNoOtherInput`, which failed before.
