# A token that the home turned away led to a drill

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A host had a held drill that was restored with `--keep-devices`. Once that host was removed from the home, `send` printed `saved` and webhooks got 200, but the values went to the drill. A token that the home had revoked still read the backup's values there.

**Cause.** The rule that a shared token belongs to the ancestor was applied only when both Bodies accepted it.

**Fix.** An inherited token reaches a held Body only if the request tells it from its ancestor, or the host does not have that ancestor. Otherwise the client gets the ancestor's answer, which is 401 or 503.

**What the first fix missed.** `f747e70b` looked only for the drill's ancestors. An independent tester (a model), on that fix, showed the bug again after a real recovery, when the home is the drill's sibling.
A released Body with a common ancestor now counts as the home too. `TestAnOldDrillGetsNothingThatTheRecoveredHomeTurnsAway` shows that.
A removed host forgot its Body's ancestry, so `d1a45d34` counted every Body that had removed it. Another tester (a model) showed that an unrelated removal then shut out the tokens of a real recovery.
The news of a removal now keeps the ancestry, and `TestARemovalFromAnotherBodyKeepsNoTokenFromAHeldOne` failed before.

**A limit.** A removal from an earlier drill still sends inherited tokens elsewhere, unless the request gives the later one's identity.

**What failed.** Both tries had the news of a removal say that the Body was held, and both let a drill take the home's values again.

| The host passes over | What went wrong | Test |
|---|---|---|
| Every Body that was held at the removal | A survivor recovers, hands the Body to a new host and is removed, and only then comes the release. Its old drill got the home's tokens. | `TestAnOldDrillGetsNothingOfAHomeThatLeftBeforeItsRelease` |
| Such a Body, but only for a held one that came later (`2e4f8cb8`, undone) | An independent tester (a model) ran a drill on a spare that had handed over a true recovery. It answered 200 to the home's webhooks. | `TestALaterDrillGetsOnlyWhatNamesItAfterAHeldBodyHasLeft` |

An earlier drill differs from that true recovery only by a release, which comes after the removal. A removed host may be stolen, so it is told nothing more, and it may be out of reach anyway.
It thus has the same files and gets the same request in both cases. To serve the drill would lose the home's webhooks in one of them, so 503 is the only safe answer. That last test plays both.

**Not chosen.** The same rule the other way round, for a released heir. Any Body can name any ancestor, so a tenant could then have shut out another's tokens.

**Cost.** A token from before tokens named their Body needs `--body` to reach a drill, even if the drill issued it.

**Test.** `TestADrillGetsNothingThatTheHomeTurnsAway`, which failed before.
