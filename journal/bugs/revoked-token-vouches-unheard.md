# A revoked token could vouch at a member that had heard no news

**Found by** a review of the journal (by a model), which admitted it as [the cost of an earlier fix](token-vouch-waits.md). A test then showed it on real hosts.

**How it showed.** A rebooted holder slept while the others served and revoked an owner's token. It woke alone, and that token vouched for its disk. A vouch for an old image can lose saved values.

**Cause.** No leader judges a vouch, so the member waited 1 to 5 s for one and then took silence for consent. Setting a secret through the API had the same flaw.

**Fix.** Both now need an answer in place of a silence. The member greets every peer in touch. Each sends its View if that is newer, and then echoes the greeting's probe on the same lane, so no new message is needed.
The request goes ahead once all have echoed and they include most holders, and only if the credential is still good. The host's own key needs none of that.

**What failed at first.** The test then showed a second hole. The member that had answered the revocation was killed at once, and came back without it, because a host stores its View a moment later
and replays its log only under a leader. So a host now stores its View before it answers an owner's change.

**Cost.** A token can no longer vouch or set a secret at a host that reaches only a minority; the error says to run the command there. An owner's change costs one more synced file. A token's vouch takes a round trip where it took a second.

**A third hole.** The member that answered could be away, and the others have crashed before they stored their Views. One of any majority still has the record in its log, though it cannot know whether that was saved.
So a replica now reads the unapplied end of its log as it starts, and from version 5 announces the height of any revocation there. No token passes until the View has that height, which takes a leader or a member that knows more.
Having every holder store its View before it acknowledges would not do, since it does not know then that the record is saved. Honest tokens were refused in that state too, until [the canvass learnt which it ends](honest-token-cannot-vouch.md).
`TestARevokedTokenCannotVouchAtMembersThatHaveOnlyLoggedThat` failed in 4 of 4 runs before.

**A fourth hole,** found by reading (a model). A follower that had never restarted had logged the record, and its leader died after answering and before telling it. Only a start read the log, so the revoked token vouched.
A holder without a leader now reads its unapplied entries too, while a peer waits after a reboot, and the canvass counts it only once it has given up its leader. Reading them in every election would slow each one.
`TestARevokedTokenCannotVouchWhereItsLeaderDiedBeforeTellingTheOther` failed in 2 of 2 runs before.

**A fifth hole,** also from reading. With no holder rebooted, nobody read its log, so such a token set a secret between two leaders. `TestARevokedTokenCannotSetASecretBetweenTwoLeaders` failed in 3 of 3 runs.
Only a vouch must work without a leader. So a secret from anybody but the host's operator now waits for the leader's word, as every other change does, and needs no canvass.

**Test.** `TestARevokedTokenCannotVouchAtAMemberThatHearsNoNews`. Before the fix, its vouch exited 0.
