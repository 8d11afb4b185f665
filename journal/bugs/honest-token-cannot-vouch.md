# A token that nobody had revoked could not vouch

**Found by** [the fleet](../stuck-bodies.md), where it probably stranded 22 Bodies of 12,000, and by an independent tester (a model).

**How it showed.** A holder waited after a reboot, and an owner's token was refused, so only somebody at the host could end the wait. That happened whenever a log had any removal or revocation that no View showed, and whenever the blind holder's log was the longer one.

**Cause.** [The canvass](revoked-token-vouches-unheard.md) knew only that a log might end some credential, and so refused all.

**Fix.** It finds out which.

- From version 7, a member announces the revocations in the unapplied end of its log. `judge.Outlasts` says whether the caller keeps its rights, whichever of those are accepted.
- A member that waits reads the blind holder's log through the requests of a fetch, and stores none of it. Where a base has replaced that log, it opens the base's first part, and needs a View as high as the one there.

**Options that were not built.** A real fetch writes to a disk that may be an image, and raises its term. A mark on each sealed entry would make the leader decode all that it sends, and tell the co-op when a token is revoked.
Trusting the blind holder's outline to be as new as its base looked sound, but the two travel on different lanes.

A blind holder that had rebooted too answered no request until it was cleared, so the token was still refused. It now lets its log be read while it waits. That writes nothing, and even an image's log is one that a leader once had.
`TestATokenVouchesWhileTheBlindHolderWithTheLongerLogHasRebootedToo` was marked to fail, and now also has a revoked token.

**What is still refused.** Any token, if a log has over 32 such records. So is one at a member that has no replica to ask with. The host's own key needs no canvass.

**Tests.** `TestATokenVouchesPastALoggedRevocationOfAnother` and `TestOnlyALiveTokenVouchesWhileTheBlindHolderHasTheLongerLog` failed before, and each also shows that a revoked token is refused.
`TestNoCredentialOutlastsARevocationThatWouldEndIt` compares the prediction with the judge, and `TestASkimMissesNoRevocationOnEitherSideOfABase` covers bases. The fleet's owners vouch by token again.
