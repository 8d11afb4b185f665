# The simulator, and what it found

**The simulator runs the product's own code wherever it can, in a world as harsh as the promises, and keeps the stories that the
product fails in one list, `sim/pending.go`, in place of easing them.** [The tail of recoveries](tails.md) has the latest part.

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

## A harsher world

Sweeps were clean while real machines missed promise 4 at a distance, starved large values and wedged on full disks. All three lay
outside the simulated world: links of 12 ms at most, free processors, one Body, and a checker that excused the path of large values.

| Choice | Why | What lost |
|---|---|---|
| Failing stories stay in the tree, listed in `pending.go` | A fix is then judged by a test that was written before it, and sweeps stay a signal | Requiring them to fail: most fail only some seeds, and seeds drift. Leaving them out is how `large-values-return` was lost. |
| The real scheduler gives every turn, in every run | A second, simpler loop for ordinary runs would be the one that is tested | A number that a story set for the queue's delay. It delayed nothing, so its story recovered in time whatever the number. |
| The scheduler takes no lock and returns one turn at a time | Simulated time must pass between two turns of a round | A round with a callback for each turn, which cannot yield |
| Another Body is another world on the same timeline | Every check applies to it unchanged | Tasks that only burn time. Built and dropped: see below. |
| A turn runs at its first instant, and its messages leave when the round ends | The core stays on one goroutine, with a clock that never goes back | A clock that runs during a turn. Without it a runner's time limit never binds, which is a gap. |
| A host's busy sockets get equal shares of its uplink | No socket starves | One queue for the host, where the socket that wakes first would always win |

Only the first form of each was committed; the losers, but for the burning tasks, were rejected by reasoning.

**Large values** cannot be held to a new value in 5 s, since one takes a link longer than that. Their path must be placed again in 5 s, the small
path beside it keeps the usual rule, and the large values that arrive must be half of what one link could carry if each crossed it twice,
after the time to fill the path. "Never goes backwards" needs no check of its own: at 20 Mbit/s a value takes 6.7 s and a leader lasts 6, so a
transfer that starts again never ends. That holds for any design of the transfer.

The first results, at the commits that added the stories:

| Story | Failed | What was seen |
|---|---|---|
| `far-hosts-100`, `-300`, `far-hosts` (500 ms) | 0, 24 and 32 of 40 | Recovery takes over 5 s. A new session costs three round trips, and the stand-in detector waits up to 2 s. |
| `far-plans` | 30 of 40 | The first plan of a term calls live hosts lost. |
| `hub`, `hub-dial-out`, `hub-without-seat` | 10, 15 and 40 of 40 | No recovery in 5 s |
| `large-values-20`, `-80` | 10 and 8 of 10 | Seed 1 got 0 values of a possible 6, and 7 of 33. |
| `large-values-steady` (40 Mbit/s, no fault) | 1 of 10 | 6 of a possible 14 |
| `large-values-return`, `-result`, `-deploy` | 3, 14 and 7 of 40 | Recovery takes over 5 s. |
| `disks-fill-read`, `-deploy` | 10 of 10 each | Nothing is refused for want of room. Writes fail, and the other Body stops too. |
| `overload-2`, `overload-10` | 0 and 1 of 40 | One late recovery |
| `harsh-narrow` | 15 of 400 | At 2 Mbit/s alone, 32 of 400 are late; with only small values, none. |

Most of the causes in `pending.go` come from reading the code, and only a fix will confirm them. No seed broke safety. No seed has got to the end of `disks-fill-*`, so their later steps may have mistakes of their own.

A first sweep of 10,000 seeds in the harsher world had 10 failures:

| Seeds | What happened | Outcome |
|---|---|---|
| 1 | A leader resigned for a better holder that was 60 entries behind, won again, and so on for over ten terms. The other gained one entry in each. | A successor must have every entry of earlier terms. `successor-behind` failed 25 of 200 before, and none after. |
| 4 | A new standby lost power, and never caught up. | They pass with `98c9e14`, which restarts such a copy. |
| 3 | `flooded-neighbour`: recovery was late beside a flooded Body's long turns. | Pending |
| 1 | Eight hosts at 2 Mbit/s recovered late after a flood of small values. | That rate is now only in `harsh-narrow`, which is pending. |
| 1 | A crash kept a write after one that had not fitted the disk. | A mistake of the simulator's |

The next 10,000 had one: a host whose writes did not fit restarted every 20 ms, where a real one carries on without its store. Now it does too.

Two of the broken variants of the core, the skipped sync and the rule for old disks, were no longer caught by any of 200 seeds: the wait after
a reboot had come to cover for both. Half the runs of their stories now trust reboots, and 58 and 77 of 200 catch them. Run the variants after any change to restarts.

Wrong guesses:

- We expected `overload-*` to show the collapse of real hosts at twice their capacity. It does not, with one Body or with four: the rate
  holds, and the shedding by delay works. So the scheduler and the core's admission are not enough to cause it. What the simulator lacks is
  memory, the collector, the transport's inbox, the real client and a hundred Bodies.
- `strained-hosts` first got a task that took turns of 250 ms. In 5 of 8 seeds nothing was ever refused, and in the rest recovery was late, as it must be
  when each hop waits for such a turn. It now overloads four real Bodies, and `overload-*` judges the loss.
- That story then failed 2 of 40, by refusing values 2 s after the load. Its hosts were so slow that the ordinary load may have strained them; with the
  processors restored, as the old story restored its number, none of 100 fail.
- `harsh-cpu` first went to 30 times slower, and 1 of 60 seeds was late. It stops at 10, since runs with shrunken pieces and windows already have
  many more messages for each value than a real host.
- The checker took a rebooted replica for cleared when it said so, and then blamed it for doubting its disk again. The disk had been full, so the clearing was never written.
- Simulated members had no addresses, so the core had taken every one for a phone.

**Assertions** (`core/invariant`) check only what no record, peer or client can make false. A check on a record's content would stop every replica in turn,
at each replay, so the judge still rejects those. None has fired in a sweep.

## Sweeps of the rebuilt core

Blobs, credit, relays, the detector and the client's own pipeline came in together. Of 100,000 seeds, 12 failed before them (`5cad01d`) and 31 after
(`180ef98`); a shorter sweep in between had 50 in 25,731. No seed lost a value. Each fault has a story or a test, since seeds drift.

| What happened | Fix | Kept as, and its failures without the fix |
|---|---|---|
| A replayed greeting of a dead boot was evidence against a disk. | A contact begins only with a greeting that answers its challenge. That takes no extra trip, as nothing was usable before the second greeting anyway. | `old-greetings`, 64 of 100 |
| One boot can give up a seat and take another, and greetings overtake other messages. So the old seat's acknowledgement counted for the new, empty one. It needed no replay, and could have counted toward a commit. | Each message between replicas names its sender's seat. | `old-seat`, 69 of 100 |
| A disk with a few bytes of room stopped the Body, though one with none did not. | A minority's room stops growth past 1 MiB more, and not values that pass through. | `nearly-full`, 19 of 100 |
| After one refusal, a sender that cannot wait gave up every value of over 4 KiB, and so never got the receipt that would widen its credit. | Only what waits behind a batch counts against it. | `pipeline.TestAValueLargerThanTheLeastCreditStillGoesAfterARefusal` |
| A leader's state store stalled during a holder's copy. Neither could keep a blob, and the leader stayed. | A copy that waits 2 s for the store costs the lead, even to a retiring holder. | `stall-during-copy`, 17 of 200 |
| On full links one holder fell ever further behind, and the plan after a loss waited for it. | See below. | `many-senders`, 10 of 60 |
| All power went as a swap was saved. The newcomer had the only log that the others' floors allowed, but no replica knew of the commit that gave it a vote, so nobody could win, for good. | A replica without a leader commits the entry that holds the plan of a saved joint view. | `dark-in-swap`, 13 of 1,000 |
| That entry was first sought by the view's head. A record saved just after it hid it, and a stale change of format 1, which names no term, could pass for it. | It was then sought by the plan, and is now [named by its position](holders.md). | `dark-in-busy-swap`, 21 of 1,000 |
| A restart brought back the marks of a seat that was gone, and its idle disk restarted its host. | Marks are pruned at the start too. | None; 1 seed in 100,000 |

**The slowest holder sets a flood's pace**, if it was keeping up and is still moving. Otherwise a Body that says it survives a loss would first
wait for an unbounded backlog. The price is that a slow board among the holders bounds bulk; `--hold=false` lifts that. Eight small values still pass in each review.

| Rule | `many-senders` fails |
|---|---|
| The majority sets the pace | 10 of 60 |
| Sends wait while a holder is late for its target; light ones never wait | 0 of 120, and then 4 in a sweep |
| Light ones get only a trickle | 7 of 496 |
| It stays slow until it meets a target in time, and its leader does not resign meanwhile | 2 of 1,000 |

Five failures were the simulator's own:

| Mistake | Why it is one |
|---|---|
| It destroyed a sole holder's disk during the change to three. | The plan still showed that holder as needed, and the Body had been no safer before the change. |
| A paused host missed the end of a full disk. | A real host reads its room itself. |
| A message that could not pass held up only some lanes. | They share a socket. |
| `quiet-fork` expected two histories where the first had saved nothing since the image. | It now saves a record. |
| Hashing and compressing took as long as a slow disk's write. | They use no disk. |

At `0cf745f`, 5 failed in a sweep that was stopped past seed 34,000. One was the fault of `dark-in-swap`, and the rest were slow. Most slow seeds shrink a piece until every value is a blob, or a window to 256 bytes, and then
work off an outage's backlog over links of 5 ms: outputs flow, but the first new value comes after 5 s. We did not widen those sizes or excuse the backlog.

Wrong guesses about `strained-hosts`, of 100 seeds each:

- That long turns are the cause. A clock that runs during a turn changed 14 failures to 12, and rounds of 4 KiB in place of 256 made it 42.
- That the second plan after a holder's return is. Holding the first until the holder had started changed nothing, there or in `far-hosts`.

At a distance, the longest silence had grown with the round trip, just as the rest of a recovery does. Letting it fall took `far-hosts` from 34 of 1,200 to 8.

## Transcripts

`internal/lab/sim/testdata` scripts elections, holder changes and restarts as commands and what they print. The tests play five seeds of each; 150 read the same. Each rule below was taken out by itself.

| Without | Transcripts that fail |
|---|---|
| Telling a refused candidate what is committed | `only-holder` |
| The wait after a reboot | `restarts`, `restarts-of-five`, `old-image`, `two-histories` |
| Leaving out holders that are away | `restarts` |
| Retiring copied files | `stale-disks` |
| The table of terms | `two-histories` |
| Learning of a joint state from a view; an outgoing holder's candidacy | None. They need a race that a few seeds in a hundred hit, so stories keep them. |

## Raft's traps

Each is a way in which a careless user of etcd's Raft, or a disk that goes back in time, forks or wedges a group.

| Trap | Story or test |
|---|---|
| A reply goes out before the write that it speaks of | `saved-then-dark`; the variant with the sync skipped |
| A leader with a stuck disk keeps its followers and applies nothing | `stalled-leader` |
| A cap on uncommitted data drops plans too | `full-body`; floods in `chaos` |
| Raft keeps and edits the messages that it is given | Every run, as messages travel encoded; `replica.FuzzMessage` |
| Entries outlive their commit index, so a holder falls two changes behind | `crash-in-swap`, `churn`; `store.TestCrashAtEveryWrite` |
| A checkpoint is ahead of the stored commit index | `power-cuts`, `crash-in-swap` |
| A second change of holders is silently dropped | `joins-at-once` |
| The leader dies as the only one to know that a joint state is over | `end-of-swap`, `heir-restarts` |
| An idle group stays joint | `idle-swap` |
| A malformed change panics, and again at each replay | `ledger.TestHoldersChangeOnlyAsRaftAllows` |
| The leader, or one of the last two voters, is removed | `replace-founders`, `heir-restarts`, `unknown-heir` |
| A snapshot omits its receiver | `joins-at-once` |
| A lost snapshot leaves its follower paused | `broken-copy` |
| A removed node is never told, and Raft has no id for the group | `intruders`; `transport.TestOnlyWantedKeysAndSharedBodiesGetIn` |
| Nobody campaigns while a change is unapplied | `election-in-swap` |
| A follower that is not ticked never gives up on its leader | `idle-leader-lost` |
| A leader that restarts quickly looks alive, and leads nothing | `quick-restarts` |
| Votes split, or the first to stand has too short a log | `second-loss`, `power-cuts`, `short-log` |
| A hand-over drops proposals | `hand-overs` |
| Heartbeats pass for progress | `small-packets`, `deaf-leader` |
| Random timeouts and the order of maps spoil a replay | `TestASeedReplaysExactly` |
| An older log panics under the same leader, and is accepted under a new one | `old-image`, `old-disk-majority` |
| An old or empty disk loses a saved value | `old-disk-majority`; the variant with the old-disk rule off |
| An old disk and an ex-holder revive a former set of holders | `old-holders` |
| A restored leader wins one term twice | `old-leader`, `old-disk-majority` |
| An acknowledgement still counts after its disk has gone back | `old-image`; `model.TestWhyMarksAreNotEnough` |
| A copy runs beside its original | `cloned-image`, `strict-clone`; clones in `chaos` |
| A torn tail passes for an old disk, or damage for a torn tail | `power-cuts`; `store.TestInjuriesNeverGoUnnoticed` |
| An honest reboot with one holder away looks like a restored image | `saved-then-dark`, `strict-roll-call`, `two-histories` |

## A sweep in the harsher world

At commit `af87b0a`, seeds 10,001 to 20,000 pass: 47 simulated hours, 4.1 million values saved and 152,000 plans.
A seed took 0.12 s of CPU time on a busy machine, so 100,000 should take about 7 minutes on 32 cores.
