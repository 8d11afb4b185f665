# Another source's values wait for a component without a host (open)

**Found by** the fleet's churn, as late recoveries of `mixed` programs whose only display was away.

**How it shows.** A `fold` reads two connections. One brings `smoke` and, through a `map`, `photos`. The other brings only `photos`, through another `map`. Both maps lose their host, and a photo is sent.
A later value of `smoke` then waits at the fold until that host returns, though [values of other sources should go on](../../docs/order.md#while-a-component-does-not-run). Nothing is lost or reordered, and `status` lists the wait.

**Cause,** as far as the behaviour shows: a meeting holds up a whole connection if that could carry the stuck source, whichever source its first value has. The code was not traced.

**Fix.** Not attempted.

**The record check** reported five late recoveries in two runs. Three went once it knew that paths of one source wait for each other, and that values wait behind those on a connection.
It now also allows the wait above, since it cannot know whether a photo had passed its map just before the loss, and is ahead of the smoke.

**Test.** `TestAnotherSourceDoesNotWaitOnAConnectionThatItShares` is an expected failure. `TestOnlyRoutesThatMustKeepTheirOrderAreExcused` covers the record check.
