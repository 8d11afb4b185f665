# `remove` can stick beside a damaged large value, and refuses a dead hub (open)

**Found by** an independent tester (a model), on the latest fixes.

**How it shows.** A lone holder has a damaged large value that nobody has read. Removing it stays at "changing from a to b", and the Body needs both hosts.
Apart from that, a dead member cannot be removed if it was the last with an address and two others remain.

**Cause.** The change begins before the value counts as [missing](lost-large-value-blocks-holders.md), and nothing takes it back. `CheckRetire` does not ask whether the member runs.

**Fix.** Not attempted. Asking that at the leader refused removals whose heir had only just joined.

**Test.** None in the project yet.
