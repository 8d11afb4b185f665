# A gate judged values by a `by` that came after them

**Found by** an independent tester (a model), on home automations with real brokers.

**How it showed.** One `send` of disarm, door, arm sounded the siren, with no fault at all. `bodyline test` passed the same case.

**Cause.** Each component took its whole batch in one turn, so the `route` filled both of its ports before the gate ran, and the gate then drained one
and afterwards the other. Saved times could not have helped: all three values were in one log entry.

**Fix.** On the way to where paths from one source meet, an origin also has the number of the value in its inbox and the forks that it took. Sorting
by those is the breadth-first order of `bodyline test`. [Order](../order.md) has the design and what it cost.

**Cost.** Components before such a meeting are in no chain.

**Test.** `TestRunsGiveWhatTheTestCommandDoes` runs random programs singly, in batches, apart, across an outage and on three hosts, and has the real
test command check each. Before, 49 of 50 seeds failed in batches, and 6 even singly, where inlets were taken in the order in which they had been
woken.
