# A member outside kept work that the home could do

**Found by** the test of homes behind routers, in some of its runs.

**How it showed.** A newcomer in another house was given components that any member could run, so they depended on the relay.

**Cause.** It met the phone directly, and the home through a tunnel, 200 ms before its own relayed sessions came up. A plan made in between took it for a steady member, and a rank that falls causes no plan.

**Fix.** The leader plans again when a member with work says that it is outside.

**Test.** `TestAHomeBehindItsRouterIsReachedThroughRelays`, which meets the race only now and then.
