# A deploy reordered one device's acknowledged messages

**Found by** an independent tester (a model), who read `47465959` and then ran it on three hosts. No release had it.

**How it showed.** A panel published "disarm", "door" and "arm" on two topics, and waited for each PUBACK. Meanwhile deploys rewired another gate, which the door's messages also reached.

| Messages apart | Deploys | With `47465959` | Before it, and after the fix |
|---|---|---|---|
| 200 ms | 4, on paths that a clock kept full | 4 false alarms | None |
| 10 ms | 8, on paths that a meter kept full | 8 false alarms, and 5 missed | None |

At 60 ms apart, deploys of the second sort showed nothing, since their hold ended too soon.

**Cause.** The deploy held back only the inputs of the paths that it waited for. The broker went on acknowledging their messages and queued them, while other inputs flowed.

**Fix.** `a392d68b` took the hold out, so [such a deploy asks again](deploy-asks-on-paths-that-never-empty.md).

**Test.** There is none, since the code is gone. Any new hold needs one with a publisher that feeds both a held input and another.
