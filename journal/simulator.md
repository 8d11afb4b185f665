# The simulator, and what it found

## Choices

**One goroutine and a queue of events.** The core takes time, chance, messages and disks from its environment, so a run
needs no scheduler of its own. Fake time around real goroutines would have covered the host process too, but would not
replay. Raft's one use of `crypto/rand` is its election timeout, which the core never lets expire. Every message and its
time of arrival goes into a digest; 1,500 seeds run twice gave equal digests.

**Many short runs.** A run simulates about 17 s for a few hundred values. With the product's sizes nothing would ever be
trimmed or copied in that time, so each run draws its own, down to a cache of one byte. Each `chaos` run also draws a
small repertoire of faults, so that some runs repeat one kind.

**Faults aimed at moments.** Most of what can go wrong lies in the milliseconds after a record is applied. The simulator
waits for such a moment, and then strikes. Two of the bugs below were found only by stories written for that purpose.

**Promises computed from the truth.** After every change the simulator works out, from links and disks rather than
from what hosts believe, who must recover and who must refuse. Most early failures were mistakes in this.

## Bugs found in the core

None of these lost a value or forked. Each stopped a Body, a member or an effect for good. Seeds are those of the source
at the time; each is kept in `TestSeedsThatOnceFailed`, but a seed drifts as code changes, so most also have a story.

| Seeds | What happened | Fix | Story, and its failures without the fix |
|---|---|---|---|
| 374, 1677 | A follower applied a plan before the leader, whose disk was slower. Its new effect asked for the outbox, was told that another reader had it, and stopped. | The leader judges a refusal again once it has caught up. | `slow-leader-disk`, 8 of 400 |
| 3772 | With a dead seat and a live retiring holder to choose from, a swap kept the dead one. | A seat that is neither wanted nor ready goes first. | none |
| 7634 | A member that had not heard of the new leader shut it out, so it had no line by which to hear. | Members pass on a view that adds someone. | `unknown-heir`, 400 of 400 |
| 33999, 67341 | The same, for a peer that was in the middle of greeting when the view changed. | It gets the view too. | none |
| 3724 | The only holder was replaced. Its heir restarted in the joint state and needed the old holder's vote. That one had a longer log, and could not stand, as it had applied its own removal. | Whoever refuses a candidate tells it what is committed. | `heir-restarts`, 183 of 400 |
| `heir-restarts` 22 | The same, except that the old holder had only been told of its removal. Raft would have let it stand; our own check did not. | It stands while its log is joint. | `heir-restarts`, 19 of 400 |
| `churn` 286, 771 | After a power cut, the roll call counted the holders of the last checkpoint or remembered view. One had just been removed, so it never ended, and the log that said so was never applied. | A replica applies what it knows is committed before the roll call. | `churn`, 11 of 10,000 |

The last three share a cause: Raft uses a change of holders when it is applied, and knowledge of a commit can be lost in a
restart. The story written to pin the first of them found the second at once.

## Expectations that had been narrowed

After some failures the simulator was changed instead of the system. A review went through each such change.

| Narrowing | Verdict | Now |
|---|---|---|
| The owner kept the last go-between, and a member that missed a join was excused (seeds 2244, 3410, 9752) | Broke promise 4 | Undone. The system has [admissions](admissions.md), and the simulator knocks with them. |
| No recovery was expected after a swap until a client's next value was saved (28229, 61327, 80947), nor while the survivors' own view lacked a majority | Too wide, and it hid a false status | The end of a joint state is followed by one more record, and status lists the old holders until then. Recovery is expected from that record on. |
| Timers went unchecked with two wrong clocks, a frozen one, or one wrong clock and one holder; pending ones counted as fired (8290, 9108, 72996, 74564) | Hid timers that were held back for years | Undone, but for timers that span a blind guess. See [time.md](time.md). |
| Large states were always copied in large pages | A change of workload | Undone. The 5 s start again only while a copy that the majority needs is advancing. |
| No disk was spoiled in a Body founded with under three storers; a retired seat counted as present on every side | Not needed in these sweeps | The first is undone, and the second holds only beside a spoiled or cloned disk. |
| A host is counted on only if it reaches every host that might lead, even an unfit one | Sound, as members do not relay | Kept. |
| A stalled disk holds up only work that touches it | The model was wrong | Kept. |

The wait after a swap cannot be removed, since a joint state needs both majorities. Using the new holders as soon as the
closing entry is in the log would end it one round trip sooner, but the library cannot take such a change back.

Shared doubts are modelled as the transport has them, with 300 ms for its 275. They excuse nothing, but they made a slow
detection rare, so one run in eight now gives every session 2 s.

The stricter checks and new stories found three more bugs.

| Found by | What happened | Fix | Story, and its failures without the fix |
|---|---|---|---|
| `churn` 5 | A holder restarted in a swap, and its roll call waited for ever for holders that had left. A peer knew better, but had sent its view once already. | A change of holders is passed to peers that have not started. | `roll-call-in-swap`, 180 of 200 |
| 30619 | A reader missed two saved values. Each boot numbered its lines from 1, so a replayed message to the last boot fitted the new line, and the true one was dropped as a repeat. TLS allows no such replay, but the core should not depend on that. | Line ids start from the boot's random id. | `old-line`, 16 of 300 |
| `two-histories` | Only the first hosts to meet stopped. They then counted as absent, so the rest blamed the network, and the restored one marked its history for replacement. | A member that has stopped says why, and its peers stop too. | `two-histories`, 367 of 400 |

Seed 39667 forked in `cloned-image`, which assumes that everyone answers the clone's roll call. The network let the clone take
one session and kept it from the other for the whole second. The story became two: in `cloned-image` the clone
got through to everyone, and `strict-clone` kept the old network, under the setting that promises to survive it. That eased a
failing test. Once the roll call was fixed, `cloned-image` got its first network back.

We first took that fork for the [limit that no protocol removes](disk-rules.md). It was not. The holder that accepted the clone
had a live session with the original, which the real transport would have kept. It was also connected throughout to the third
holder, which had a longer log, and never asked it. With the simulator changed to refuse clones as the transport does, a clone of the
leader, and one link cut between the leader and a follower, 51 of 300 seeds failed; with a strict roll call, none. That
story is now `clone-past-a-cut`, and the fix is in [disk-rules.md](disk-rules.md#what-the-timer-cost).

Two new stories were wrong at first. `end-of-swap` required a waiting member to show the swap, though one that had not
heard of it told the truth too; it now requires that the holders shown lack a majority. `two-histories` sometimes mended a
link before its session had ended, so that the old disk was caught and there was no fork to check.

## Wrong guesses

- A stalled disk first held up all work off the loop, including building a program, and so blamed the core for slow
  recoveries (seeds 586, 971). It now holds up only work that touches the disk.
- A frozen clock was first put back at the end of a pause, so a process started during one saw time run backwards.
- Bulk and control messages first had independent fates, though they share a socket. A link for small packets then jammed a
  copy while heartbeats went on (seed 8703).
- We expected that removing the judge's epoch check, or its version check, would break a promise. Neither did in 400
  seeds: a stale step that passes the one is stopped by the other, or ends the epoch. Removing both was caught by 33 of 400.
- The first build with the sync skipped was caught by 1 seed in 400, because it mostly stalled or crashed before it lost
  anything. Followers that acknowledge early, and a power cut at the instant of a promise, made it more than half.
