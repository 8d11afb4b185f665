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

None lost a value or forked. Each stopped a Body, a member or an effect for good. Seeds are those of the source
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

## Failures that were not fixed

For these the simulator's expectation was narrowed instead, and the docs list them as limits. The first sweep of 100,000
seeds had six failures: the last two kinds, and one race in the simulated owner.

- Seeds 2244, 3410, 9752. Hosts let in only the members that they know, so a holder that slept through a join cannot form
  a majority with the newcomer unless a third member introduces them. Closing that needs a stranger to prove its
  membership from the chain.
- Seeds 28229, 61327, 80947. The leader was lost within milliseconds of ending a joint state, with an outgoing holder also
  gone. No surviving holder had applied the end, so they waited for one of the two. In general nobody else need know.
- Seeds 8290, 9108, 72996, 74564. A restarted leader heard only wrong calendars, or mostly, and adopted their time. Timers
  fired early, or were set far ahead and held back once the time was corrected. Shifting timers when the time steps back would
  cure the second half.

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
