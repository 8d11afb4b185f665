# One token could take all of a host's descriptors

**Found by** the project's own reasoning, from a lead about `/v1/stream`.

**How it showed.** With 256 descriptors, a `watch` token opened stream after stream, and none was refused. The store and the other Bodies need the same descriptors.

**Cause.** Only [strangers' connections](strangers-hold-connections.md) were counted.

**Fix.** Known callers share half of the descriptors. A Body may hold no more than are still free, and a credential no more than its Body may still take, so there is room left for the next of each.
A refusal is a 503, which sends clients to another member. The host's own key is never refused. Closing the largest holder's connections instead would have cut streams that were in use.

**Cost.** One credential has at most a sixth of a host's descriptors, and 10,923 connections.

**Test.** `TestOneTokenCannotUseUpAHostsDescriptors`, which failed before.
