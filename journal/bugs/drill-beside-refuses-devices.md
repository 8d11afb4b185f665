# A host that joined a drill refused the home's devices

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A host of the home ran `join --beside` to a Body that was recovered with `--keep-devices`. From then on it answered each webhook with 400, and asked which Body was meant. The home showed no trouble.

**Cause.** A token chooses its Body, and both Bodies knew the token.

**Fix.** Where a token is good for several Bodies and the request does not say which, a held Body gives way, and so does the ancestor of a released one. A request that gives the drill's identity still reaches the drill.

**Cost.** None. Two released heirs of one Body on one host are still ambiguous, and the request is refused.

**Test.** `TestASharedTokenIsTheHomesUntilItsHeirIsReleased`, which failed before.
