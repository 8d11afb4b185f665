# Passing messages on

**Decision.** Two members without a direct session get a tunnel through one that has a session with both (`core/tunnel`).
The tunnel is a session like any other: in order and without gaps until it goes down. A direct session takes over from it without a break.
It lives in the core, below greetings, so the simulator plays it and nothing above knows of it.

## The problem

Raft needs a leader that reaches a majority *and* has the longest log. With two holders that reach only a third, the third had to be both.
A host cut from the leader alone was planned out, and its clients had no outcome for 14 s. Two phones never reach each other at all.

| Story, failed seeds | Before, of 40 | With tunnels, of 60 |
|---|---|---|
| `hub`: three of five holders left, joined by one | 10 | 0 |
| `hub-dial-out` | 15 | 0 |
| `hub-without-seat`: the joining member holds nothing | 40 | 0 |

Nothing else changed between those columns. On real processes, `chaos --faults one-link,bridge` now requires every path to flow, where it
used to accept either side. A run of 75 s had no violation. A cut that took a link of the leader's stalled paths for 2.1 s, of which 2 s is the
wait to believe that one link is dead while others hear the host. Other cuts stalled nothing.

## Choices

Only the design that stands was built. The others lost on paper.

| Choice | Taken | Not taken |
|---|---|---|
| Where | In the core | TLS through a relaying transport would hide the bytes from the relay, but members trust each other, and the simulator would not run it. Forwarding only votes and appends leaves out lines, and so clients and work. |
| State in the middle | The relay keeps a circuit, and closes it when a leg ends | A stateless relay drops messages unseen while a leg is redialled. Raft copes, but a line would notice only at its next message, and a lost last message never. |
| Finding a relay | Members list their direct sessions to their neighbours when those change | Asking everybody on demand needs held requests, and a timer for those never met. |
| Who asks | The newer member, which is sure to know of the older | Both would need a tie-break. |
| Going back | Each end marks the end of each lane in the tunnel, and holds direct messages until it has the other's marks | Down and up again costs two plans and counts as a loss. A starting host is tunnelled to for a moment by everybody that it has yet to dial, so that would need a delay before any tunnel, too. |
| Hops | One | More would need routing. A leader reaches two hops, which covers any majority around one member. |

## Clones and removed members

A tunnel carries greetings unopened, so the two ends judge each other's disks and boots just as they would directly. A member has one
session with each key: a tunnel that is offered while a direct session stands waits until that ends. The relay and the far end each check
the sender against their own list of members, so either one's knowing of a removal is enough.

The first version answered every stray envelope with a close. The simulator's intruder rule failed 20 of 662 seeds, since that spoke to strangers.
Silence then left an opening unanswered for ever, so an opening has a time limit, after which the next neighbour is tried.

## At a distance

A trip through a relay is two, so whatever cost one trip too many showed here first. Catching up took about 3 s because a runner waited for an answer about the time within 0.4 s, which a tunnel never gave.

- The tunnel's id is the opener's challenge, so its greeting goes with the opening.
- A tunnel that nothing has used is dropped when the direct session comes. Handing it over held that session for a trip through the relay, at each start.
- A holder with no majority yet says that it abstains, so others do not wait for its turn. Work is held four trips longer before it is refused, since tunnels may be opening.

[The figures](recovery.md#on-real-processes) are with those of other recoveries.

## A plan waits for the tunnel

At round trips of 200 to 300 ms, a leader with one link cut planned the other end out as lost, refused its components with a false reason, and planned it in again 0.7 s later.
Now the end of a session says whether a witness still heard the peer. If one did, plans wait for its greeting, for at most `TunnelWait`. Nobody vouches for a host that is truly lost.
Waiting while any neighbour lists the host needs no word from the transport, but would add half a trip or more to every true loss, so it was not built.

| | Without the wait | With it |
|---|---|---|
| `far-link`, failed seeds | 100 of 100 | 0 of 300 |
| `far-hosts`, 300 seeds, worst recovery | 4.78 s | 4.78 s |
| `near-flapping`, failed seeds of 3,000 | 4 | 4 |
| Five real hosts, one run of 135 s of cuts, statuses with a false reason | 23 | 0 |

The first version also waited for a host whose links dropped large packets, which witnesses hear well (`harsh-far` 1037, 5.7 s). So the link must have been wholly silent, and a new direct session ends the wait.
The host is still planned out, though [with a true reason](bugs/false-refusal.md), if the leader itself has no silence to ask about, as when the other end closes first.

## What it did and did not replace

The rule that a holder without an address never leads while one with an address could is gone. Such a holder now only ranks lower, since its
Body would pay a second hop. The wedge rule stays: a link that passes only small packets looks sound, so no tunnel is sought. So do knocks:
a relay can only join members that know each other.

A direct link that flaps is gone back to each time that it comes up, and each fall is a loss, as before. Staying in the tunnel until the link has been steady was not tried.
