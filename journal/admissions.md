# Members that missed a join

**A newcomer proves its membership with its inviter's signature, on top of the inviter's own, and shows that on a short connection of its own.**
It needs no majority, and the log does not change.

A host lets in only the members in its own View. The simulator found what follows from that (seeds 2244, 3410 and 9752 at the
time). S is down while X joins, and then every member that knows both is lost. S and X refuse to meet, even if they are a
majority of the holders, which breaks promise 4. A member that sleeps while all the others are replaced is stranded for good.
Both were reproduced on real processes in `cmd/bodyline/holders_sleeper_test.go`, and neither had recovered after 60 s.

## What X can show

| Option | Why it lost |
|---|---|
| The records since S's height | The chain is hashed but not signed. Watch tokens and removed members know its head, so any of them could invent an extension. Old records are also folded away. |
| A secret that all members share | A removed member keeps it. If it changes at each removal, S has only an old one, so the old ones must be kept and handed to newcomers, in the log or beside it. |
| A signature on every change of members, in the log | It puts keys and signing into the core and the log's format, and X would have to keep records that it never needs otherwise. |
| S asks X, and trusts the answer | S has no reason to believe a key that it has never seen. |
| The owner repairs it by hand | Not within 5 s. |
| **The inviter's signature, on top of the inviter's own** | Chosen. The log and the View do not change. |

A member's id is the height of its join, and the signature covers it. S believes a chain only if every link up to a signer
that S lists is above S's height. A member removed before that height has an id below it, so it can neither enter nor sign.
The rule misses nobody: walk back from X to the first inviter whose id is not above S's height. It was a member before that
height and signed after it, so S lists it.

What remains is that S cannot know of a removal that it slept through. Any host that was a member at some time after S's View
can lie to S until S hears the truth. Expiry would narrow that, but would strand long sleepers again and make admission depend on a clock.

## How it gets there

The first design read the proof in the peer handshake, then let X in on probation, with the right to send only its View. It was
dropped before it was built, for three reasons.

- Two hosts that share another Body already have a connection, so there is no handshake in which to show anything.
- Probation is a new state in both the transport and the core.
- It required ids to rise along the chain. A join that is repeated through a younger member breaks that, and safety does not need it.

So X knocks on a short connection of its own, with the proof and then its View. S adopts the View as it would a peer's, and from
there everything is as usual: S lists X, dials it, and checks for a fork in the greeting. The core gained one method, of three lines.
An HTTP route would have done too, but only the transport knows that a peer is running and shuts a Body out, and the lab's
partitions would not have applied to it.

## A sleeper that only dials out

Nobody can knock at it. So when it meets nobody of its Body, and another key answers at a member's address, it dials that key and invites the knock.
A replacement usually inherits the name, the lease or the forwarded port, and `locate` gives any other address. The stranger is told only a hash of the Body's id and its own key.

If the sleeper knows no address at which any member listens, neither side can send the other a packet. No design helps then, short of a directory outside the Body,
and promise 4 does not apply: the two do not reach each other.

## The wait for the next dial

Redials slowed to 4 s because "a host that returns dials everyone itself". S does not dial X. A peer that has not been met since
the host started is therefore redialled at least once a second for ever. The times are from S's return until its components
were placed, on loopback on a busy 32-core machine. One second of each is the roll call.

| S was away for | Longest pause between dials | Runs | Resumed after |
|---|---|---|---|
| about 1 s | 1 s | 5 | 1.3 to 1.5 s |
| 90 s | 4 s | 8 | 1.4 to 4.2 s |
| 90 s | 1 s | 8 | 1.4 to 2.2 s |

## Chains of any length

A chain first kept 64 links, so that its size and cost were bounded, and we thought that nobody would outsleep those. But where a host is replaced every few minutes,
and each lets in the next, that is one night. An independent tester (a model) stranded a phone with 70 joins in 3 runs of 3, while 60 passed.

From version 6, a chain keeps each link that the eldest member may lack, at about 170 bytes a link. A knock carries the newest 64, and a 65th to say that there are more.
If those lead to nobody whom S knows, S gives its height, and X sends the links above that in pages, oldest first. S checks each page before it asks for the next.

| Option | Why it lost (all were only argued) |
|---|---|
| A higher bound | It moves the failure, and a caller that has proved nothing could make a host keep that much. |
| The eldest member signs for each newcomer again | When all are replaced in turn, that shortens the chain only by the number of hosts. |
| X streams the whole chain, oldest first | S keeps little, but must read from a stranger for as long as that likes. |
| X tries one page at each knock | It tells a stranger nothing, but takes a second a page, and S must remember what it has checked between knocks. |
| **S asks for pages** | Chosen. A stranger gets two messages of 16 KiB read, and a copied chain is read to its end once a knock. |

The price is that a caller who knows the Body's id can learn the height of a member's View, by showing 65 invented links. It learns no name or key.
`TestAMemberThatSleptThroughSeventyJoinsIsFound` plays the find on real processes, and `TestALongChainLetsNoStrangerIn` guards the pages.

## What an outsider can cost

Signatures are checked from the known member's end. From the caller's end, anyone could have 63 good signatures of their own
checked first. These are for a page of 64 links (`go test ./internal/core/admission -bench .`), and come on top of TLS.

| Chain | Refused after |
|---|---|
| Leads to no known member | 20 µs |
| Names a known member, with a false signature | 89 µs |
| A true one, copied from a member's folder | 4.6 ms, or 72 µs a link |

With the test of height removed, the guard test let in a removed member and a stranger for whom it signed. With signatures
ignored, it let in a copied and an altered proof.
