# A new gate stayed shut behind a wait that follows a variable, and nothing said so

**Found by** an independent tester (a model), with a record of requests.

**How it showed.** A variable passed through an idle `delay` or `debounce` whose `for` was another variable. A gate that a deploy added behind it got no present value, though it did with a constant wait. Behind an idle `rate_limit` it got none either. The deploy mentioned neither.

**Cause.** A wait passes present values on only if it reads the type that it emits, and this one reads its pairer's record. The deploy's note was given only for a component that had state, which an idle one has not.

**Fix.** From language 5, the check looks at the type inside the pair, and the primer takes the value out of it. The deploy gives its note for any component that has ever emitted. That covers programs of language 4, and `rate_limit`, which cannot know whether it dropped its last value.

**Cost.** Some deploys print one more note.

**Tests.** `TestAPresentValuePassesAnIdleWaitThatFollowsAVariable` and `TestADeploySaysThatAnIdleRateLimitHasNoPresentValue`, which failed before.
