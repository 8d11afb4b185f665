# Countersigns

**The decision.** From version 7, the leader draws a secret, the *countersign*, after each removal from a Body with a blind holder. Every envelope proves that its maker knows the Body's countersigns. A member takes from the blind holder only what proves the newest that it has itself. Nothing is signed.

## The problem

A removed member knows the others' passes, and every key that was drawn while it was a member. With the holder's operator it could [seal a view or an entry](bugs/removed-member-forges-the-sealed-log.md), and so let itself back in.

## Options

| Option | Verdict |
|---|---|
| Leaders sign envelopes, and a removal records the index at which that member's signatures end | It was our plan, and it closes nothing. The removed member can seal new entries under a key that an honest leader drew and signed earlier. `TestAFetchTakesNoEntryThatARemovedMemberCouldHaveSealed` has that case. |
| Leaders sign each entry | Sealing an entry of 200 bytes takes 0.9 µs, and 27 to 31 µs with Ed25519, and the entry grows by 64 bytes. A sleeper would also need a chain of admissions for each leader that joined meanwhile. Only timed. |
| Each member renews its own pass (argued) | Each renewal changes the audience, and so calls for a base. A restore with a member's key would have to try every pass. |
| A countersign, which counts from a second record, and a new leader that first applies all that it knows to be committed (argued) | It rests on the commit index that came with that record. Appends defer that index, and a fetch takes it from the blind holder. |
| **A countersign that counts from its own record, and a leader that reads its unapplied entries** | Chosen |

## The rules

| Rule | Why |
|---|---|
| A proof derives from the countersign and the key's secret. | It fits no other envelope. |
| An envelope proves the last 32 countersigns. | The leader cannot know which one a sleeper has. |
| A view needs the newest in the member's view. | Any later view was made by somebody who had that. |
| Entries and bases need the newest in the member's ledger. | All that it fetches comes after that record, so no index need be recorded. |
| A leader proves a countersign as soon as the record is in its log, and leaves out whoever was removed before it. | It sends entries before it applies those ahead of them. A new leader may need the blind holder in order to apply anything. |
| Wrapping a key again keeps its proofs, and adds none. | The holder chooses the envelopes, and a removed member may know their keys. |

A new leader therefore decodes its unapplied entries once, before its first append to a blind holder. Without that, a holder at home refuses those entries, and the home stays without a leader.
`TestALeaderThatHasYetToApplyACountersignProvesIt` failed with that mutant, and so did one of the 16 seeds of `TestAHolderAtHomeFetchesWhatFollowsARemoval`, which loses holders within 30 ms of each removal.
That reading at first never ended if the log gave no entry, as an independent tester (a model) saw by reading. It now fails the replica (`TestALeaderThatCannotReadItsUnappliedEntriesFails`).

## Cost

`go test ./internal/core/seal -bench .` gave these in three runs each, on three cores of a very busy VM. An envelope is made for each term, audience and view.

| Countersigns | An envelope for three members, µs |
|---|---|
| None | 302 to 330 |
| 1 | 339 to 379 |
| 32 | 390 to 450 |

Each adds 17 bytes to an envelope, and 67 to the view. Entries are as they were, and no base is sent for a countersign. A Body that reaches version 7 with a blind holder saves one more record.
A member that has slept through 32 removals can no longer catch up from the blind holder, and waits for a member at home.

## What it cannot do

A member is protected once it has the countersign: in its view against false views, and in its own copy against false entries. Until then, all that it trusts is what the removed member knew too.
That is so for one that has slept since before the removal or the holder's enrolment, and for one whose disk is being refilled.
A backup key still cannot tell who made a copy, and whoever holds a present one can read the countersign there.
