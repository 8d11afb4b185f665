# Callers without a credential held connections for good, and took the store down

**Found by** an independent tester (a model), on guards and limits.

**How it showed.** Requests for `/healthz` promised content and never sent it. They stayed open until the store failed with `too many open files`.

**Cause.** net/http drains a request's content before it answers, and only a 401 set a deadline for that. Nothing bounded the number of connections.

**Fix.** Every request starts with deadlines: 10 s for content that no handler asks for, and 2 minutes for its answer. Only a good credential lifts them, for a stream.
Deadlines alone leave a stranger who keeps dialling, so package `lobby` bounds the connections before the handshake's end, and those after it that have shown no credential, to a sixth of the descriptors each. The oldest is closed once it has had a second. Refusing the newest would have let strangers keep members out.

**Cost.** During a flood, a caller that takes over a second to show its credential is cut off. Connections with a good credential are not bounded.

**Test.** `TestStrangersCannotUseUpAHostsDescriptors`, which hung before.
