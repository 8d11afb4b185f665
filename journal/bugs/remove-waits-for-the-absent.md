# `remove` timed out without a reason when its only heir was away

**Found by** a reviewer (a model), as a lead, and then shown on real hosts.

**How it showed.** A Body had three holders, a member with too little room and a member that was off. Removing a holder gave no answer until the timeout, 30 s, and named neither of the two.

**Cause.** The check for members without room counted the absent one as an heir.

**Fix.** If a holder cannot leave without a member that is away, `remove` waits 10 s for it, as a swap would, and then names each remedy: whom to bring back, where to make room, or `--shrink`.
The holder stays retiring, and leaves when an heir comes. Refusing at once was ruled out, since a member may only be restarting.

**Cost.** A `remove` with a long timeout no longer waits for more than 10 s of such an absence.

**Test.** `TestARemovalSaysWhyNobodyTakesThePlace`. Its `remove` timed out before.
