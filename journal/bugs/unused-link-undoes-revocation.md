# An unused link signed a name in again after its revocation

**Found by** a review of the journal (by a model), which [admitted it](family-got-too-much.md). A test then showed it on real hosts.

**How it showed.** Two hosts each made a link for `phone`. One was used, and the owner revoked that sign-in. The other link then signed in.

**Cause.** A link lives only in its host's memory, and was refused only while a token had its name.

**Fix.** A link remembers the height of the chain at which it was made, and is refused if the chain has granted its name since. The leader's check of stale commands covers the time between that look and the grant.
A visit without a majority makes the same check, on its host's own copy. At first a member without a copy let the visit begin, which an independent tester (a model) showed. It now refuses.

Keeping revoked names in the View would have needed a new stored field. Going by the leader's memory alone would have ended every link at each election.

**Cost.** A named sign-in reads the chain if that has grown. A link ends early if over 1,000 records follow it, since no more are kept.

**Test.** `TestAnUnusedLinkEndsWithItsNamesSignIn` and `TestASpentLinkGivesNoVisitAtAMemberWithoutACopy`, which got 200 before. `TestOneNameSignsInOneBrowser` now expects this refusal, a 401, where it got a 400.
