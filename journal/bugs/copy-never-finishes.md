# A holder never caught up on links that the load kept full

**Found by** the simulator, in `narrow-large-state`, and left open at first.

**How it showed.** A new or returning holder stayed a megabyte behind for minutes, so the Body survived a loss fewer, and swaps and removals never ended.

**Cause.** A copy and a replay yield to the load, and the load took all that the leader's link carried. The holder read the log about as fast as it grew.
Not yielding would not help: it already had its share of the link, which is what the others needed to keep up.

**Fix.** The load yields too (`limits/chase.go`). If a replica that holds, or would, takes less than one and a half times what the log grows by, and commits are queueing, the log is held to half its pace.
That is halved up to three more times while the replica does not gain. Then it counts as slow by itself, and is left alone for 30 s. Small values still pass.

| Runs that never settled | Before | One halving | Up to four |
|---|---|---|---|
| `narrow-large-state` | 7 of 1,200 | 2 of 1,200 | 1 of 2,000 |
| `catch-up-under-load` | 20 of 201 | | 0 of 401 |

**Cost.** A saturated Body takes values more slowly while a holder catches up.

**Later.** Three more runs of 1,000 were traced. One was [a bug of its own](probe-repeats-fill-link.md). In another the replica took just what the log grew by, behind a queue too steady to show as strain:
one that takes three quarters of that now gets the first halving regardless. In the third, slowing the log did not help, and the replica was left alone.

**The rest.** That third case was a false measure. Once the simulator also waited for emptied standbys, 18 of 2,000 runs did not settle within a minute, and their traces showed three causes.

| Cause | Fix | Of 40 returning standbys, not fit after a minute | Of those 18 runs |
|---|---|---|---|
| | | 7 | 18 |
| The load never yielded to a standby, which could stay a megabyte behind for good. | After 10 s, it gets the first halving. So does a holder that takes less than three times what the log grows by. | 1 | Not run |
| What a replica had taken was measured in the log, which is trimmed behind it. It got credit for a tenth to a third, so slowing the log seemed not to help. | It is measured by what the replica still lacks. | 1 | 9 |
| A copy comes in lumps. One large lump raised the pace for good, and one empty spell ended it. | The pace rises only by the lesser of two spells, and falls back. It ends after two empty ones. | Not run | 2 of all 2,000 |

The one standby that was left had missed 3.6 MB, and gained steadily. The two runs settled after 62 s.
Without the fixes, 5 of the 40 standbys were still behind after two minutes, and with them none, so that is the test's limit.

A standby that is slow by itself costs a flood half its pace for 10 s in every 40, until it has caught up once. Hosts with many busy Bodies never yield to a standby.

**On links of 0.25 Mbit/s,** with six times the load that they carry, a marked test had a holder miss 15 s and catch up in two minutes. 19 of 30 seeds still failed, but several had missed more than such a link carries in that time.
The test now has it miss 5 s. The one that failed longest was a holder that also runs components, whose values share its link, so the test picks such a one.

| Change | Behind after two minutes |
|---|---|
| None | 5 of 30 holders |
| The three fixes above | 2 of 30 |
| After 10 s, the log may grow by only a fifth of what a holder takes | 1 of 30, and 10 of 44 that run components |
| A replay joins small appends. Each had taken a whole unit of the window, so two entries passed in a round trip, and the leader made more. | 2 of 44 |
| The load goes on yielding to a holder that gains at all (not kept) | The same 2, and 3 of 91 |

Of 147 holders that run nothing, 9 stayed behind before, and now none (`TestAnIdleHolderCatchesUpOnALinkThatTheLoadKeepsFull`).
With all of these and [fair turns for feeds](busy-feed-starves-another.md), each of 1,000 runs of `narrow-large-state` settled under load, and 99 recovered late.

**A holder that runs components** still stayed behind now and then. A trace of each spell showed the log growing by 20 to 30 kB at a pace of 4 kB.
All waiting sends entered whenever any allowance was left, and most of the overdraft was forgiven. So the halvings seemed not to help, and the holder was left alone, and lost a megabyte.

| Change | Behind, of seeds 0 to 499 | Of 500 to 1,499 |
|---|---|---|
| None | 5 | 6 |
| A whole spell's overdraft is repaid, instead of a quarter | 0 | 3 |
| Also, a send counts against the allowance as it enters | 0 | 0 |
| Never giving up while the log is over twice its pace (not kept) | 1 alone | 1 with the first change |

The last could have shut out large values for good, beside small ones and a holder that is slow by itself. Just under half of the seeds have such a holder at all.
With the two changes, one of 1,000 fresh seeds failed. Its commits were still queueing after the last halving, and its copy moved only a few small pieces in each round trip.
A needed replica now has 12 spells, not 3, while commits queue. That seed passes, and so do 1,000 further ones. Waiting only while `Paths.Draining` did not help.
The cost is that a flood yields for about 30 s in 60 to a holder that is slow by itself, if commits queue even so.

The absence of 15 s is tested again. A holder then misses up to 3.8 MB, and the link carries 31 kB a second, so even the whole link needs two minutes.
Nine of 68 holders took longer than that; of five that were traced, four took about 25 to 30 kB a second. The limit for that absence is therefore four minutes, or half of the link.

**Those changes, `3ec2459f`, were undone.** An independent tester (a model) had a holder catch up beside six cameras. One picture used up each allowance, so a webhook of 2 kB at another input waited for 15 to 19 s, where it had taken 0.6.
A stalled doorbell is worse than a holder that is rarely late.

**Each sender now owes for itself.** A send counts as it enters, and a spell's worth is repaid, as in that commit, but the debt is its sender's alone. The debtors share what the pace earns equally, and a sender without debt waits only for the common allowance, as it always did.
A needed replica again has 12 spells while commits queue.

| Seeds 0 to 499 | Behind after an absence of 5 s | Of 15 s |
|---|---|---|
| Before | 4 | 7 |
| A debt for each sender | 0 | 0 |

| Option | Why it lost (argued) |
|---|---|
| One debt, with the least served sender first | The doorbell would still wait out a picture, for up to a spell. |
| Let a send pass that is under the mean share | At a pace of 4 kB, a webhook of 2 kB is above it. |
| A debt for each input | A doorbell may share an input with the cameras. |

The broker's clients, and senders that are new for each value, are held only by the common allowance, as before.

**Left.** Without those changes, a tenth of the runs of `narrow-large-state` still missed the 5 s: 125 of 1,200 failed, and then 191 of 2,000.
In the dozen that were read, most were working off older values, in batches that each need about a second of the link.

Two more attempts were not kept. Of 150 seeds, 10 were late before; 14 with connections that hold half as much; and 11 with a first window of 16 KiB and steps from 8 KiB, which also saved 11% fewer values.

**Tests.** The story `catch-up-under-load`. `TestAStandbyCatchesUpOnLinksThatTheLoadKeepsFull` and `TestAChaserIsCreditedWithEntriesThatAreTrimmedBehindIt` failed before, and `TestAStandbyThatIsSlowByItselfCostsLittle` bounds the cost.
`TestAHolderCatchesUpOnALinkThatTheLoadKeepsFull` and the test of the longer absence were marked to fail until each sender had its own debt. `TestCamerasShareAChasersPaceAndADoorbellWaitsForNoneOfThem` covers the sharing, and `TestKnownMisses` shows the late recoveries.
