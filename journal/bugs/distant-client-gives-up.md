# `send` and `recv` gave up on a distant host, with a false hint

**Found by** an independent tester (a model), at round trips of 2 s.

**How it showed.** Both failed after 3 s with "is `bodyline run` running?", while `status` worked.

**Cause.** One limit of 3 s covered all the round trips of a dial: TCP, TLS and the hello.

**Fix.** Each of them has 3 s. A host that stays silent is said to be off, paused, cut off or too far away. One longer limit lost, since every command at a dead host would wait for it.

**Cost.** A first connection still fails at round trips of 3 s or more.

**Test.** `TestEachRoundTripOfADialHasItsOwnTime`, which fails if the limit is not renewed.
