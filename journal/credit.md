# Credit

**Decision.** Every queue is bounded by time, measured where the work is done (`core/credit`).

| Queue | May hold |
|---|---|
| A leader stream's sends and feeds, and a runner's steps | What was answered in 200 ms beyond the quickest answer. On a fast path that is 3 ms while small values share the Body, and 50 ms for a flood alone. |
| A client | One grant: what it had under way, scaled by the answer's time, and at most doubled unless the answer was very quick |
| A connection | 16 values, and what its reader took in the last 100 ms. It starts small, so a flood cannot get ahead of a reader whose pace is not known. |
| A runner's round | What it works through in 2 ms, or in five empty turns of a very slow host |

Memory and disk room are shares that the host hands to each Body.

## Why overload broke promise 4

A tenth to a fifth of the simulator's runs on saturated hosts recovered late, and shorter horizons had not cured it. Printing each Body's saved, delivered and
waiting values every 250 ms showed three causes, and none was the horizon.

1. **A round took all that had been fed**, up to a second's work, and every other Body waited for that at each hop.
2. **Credit measured saving, which is cheap.** A backlog was noticed only afterwards. By then a flood had put seconds of work in the log and in its senders, and promise 3 makes a new value follow it.
3. **A Body that had lost a peer had eight times the others' share for 4 s.** One that had lost nothing then got a turn every 450 ms.

Each row adds to the one above. Times are each run's longest recovery in `strained-hosts`, over 36 to 100 seeds, so the worst is rough.

| Change | Runs that fail | Median, s | p90, s | Worst, s |
|---|---|---|---|---|
| Before | 9 of 60 | 3.6 | 5.0 | 6.0 |
| A round takes on only a slice's work | 33 of 60 | 5.0 | 5.5 | 6.1 |
| Connections start small at 64 values and 200 ms; grants at most double | 2 of 40 | 3.4 | 4.6 | 5.3 |
| 32 values and 100 ms; a waiting sender holds one grant, not two | 0 of 36 | 1.8 | 2.9 | 4.3 |
| 16 values, and an equal part of 1 KiB | 0 of 80 | 1.7 | 2.9 | 4.5 |
| No precedence after a loss (`626566a`) | 0 of 100 | 1.7 | 2.3 | 3.3 |
| The same, but grants may grow four times | 0 of 100 | 2.1 | 3.2 | 4.3 |

Slices alone made it worse: quick saves let the whole flood in. They did end the misses of `overload-2`, whose least share of capacity rose from 82% to 98%.
Later sweeps found four more faults, all in the new rules.

| Fault | Fix |
|---|---|
| A flood at the least grant came in batches small enough to pass as a trickle, and its backlog grew for ever. | Only a stuck reader lets a trickle by (`d99c459`). |
| A host that returned during an overload was timed once, through two busy loops, and passed for a distant one. Its Body's backlog went from 900 to 7,000. | Distance is that of the links' beats (`e9a9b1c`), and a disk's time that of the quickest commit (`ad708d2`). |
| A client 250 ms from its host got 20 of 100 values a second, because its grant was twice what the *host* held. | The client applies a factor to what it has under way itself (`ed0374a`). |
| An old backlog moved on to a slower component, and shut the input for 17 s. | It stays excused as it moves (`3fd7875`). |

**What no design can remove.** While a component has no host, its values wait on disk and nothing slows them. A flood of 6 s then takes longer than that to work off, ahead of any new value.
The simulator gives that one backlog the processor's time, and still requires the components to run within 5 s. Such runs were all 5 failures of 500 before it did.

**On real processes** the measure is

    bodylab fleet --seed 1 --bodies 40 --full 40 --hit 20 --rate 120000 --processes 7 --tick 100ms --threads 2 --duration 8s

On eight cores that others also used, its slowest recovery was 5.3 to 5.9 s after the changes above, of which 2 s is the wait to believe a starved host's silence. A few lucky answers had
earned single senders seconds of credit. Keeping grants near a fair share while answers are late (`f19db82`) took the slowest untouched value from 3.4 to 2.5 s. Precedence for 1 s after the
*plan*, where it had been 4 s after the loss, then took the recovery to 4.5 and 4.6 s, and cost the simulator nothing.

## Small values beside a flood

Timing each stage showed the wait where the design had put it: 5 to 7 MB of unsaved log, which is 30 ms, and turns of 13 ms, each met several times on the way.
Single runs of `bodylab scale` on a busy VM; each cell is the flood's rate, and the median and slowest small value in ms.

| | Values of 1 KiB | Updates of state |
|---|---|---|
| Before | 54 MiB/s; 59, 159 | 14,200 keys/s; 153, 203 |
| Slices of 2 ms, not 20 | 64; 50, 100 | 13,400; 40, 78 |
| Also windows of 256 KiB and 4 ms, not 1 MiB and 30 ms | 37; 18, 59 | 12,800; 27, 51 |
| Windows of 192 KiB and 3 ms, for feeds too | 24; 16, 38 | 9,600; 23, 42 |
| Also no 24 ms between a flooding client's waves | 34; 15, 41 | 8,500; 22, 43 |

So short queues cost two fifths of the rate, and no one size serves both. The leader therefore says whether a flood has company, and all windows follow that (`c9f09d9`).
Our first test for company was any small batch. The least of a flood's own 25 senders met it, and the peak fell to 400,000 a second. A sender now counts only if it has sent nothing larger for a second (`501595c`).
Letting small values overtake was not built: the log has one order, so its unsaved part must be short either way.

## On a quiet machine

Three alternating runs of `89c4b75` and `671a302`, with all rows at once on cores of their own. Each lab shares its row's cores with its hosts. The second commit also has cheaper sends and steps.
No run left a value unknown, or gave an undisturbed Body a plan.

| | Before | After |
|---|---|---|
| The fleet on 6 cores at 25,000, a little over its capacity: millions saved | 13.8 to 15.5 | 15.4 to 16.3 |
| Its slowest recovery, s | 2.8 to 3.1 | 3.5 to 3.9 |
| At 120,000, six times its capacity: millions saved | 10.8 to 12.7 | 11.4 to 13.4 |
| Its slowest recovery, s | 6.6, 6.6, 7.9 | **5.5, 5.4**, 3.8 |
| Its slowest untouched value, s | 3.6 to 4.5 | 2.0 to 2.4 |
| One `fan-out` Body on 4 cores, offered 100,000 and 600,000: thousands saved a second | 31 to 43; 46 to 51 | 53 to 62; 46 to 50 |
| The reference Body on 10 cores, offered 1.5 and 3 million: thousands saved a second | 940 to 1,050; 790 to 960 | 1,290 to 1,370; 1,020 to 1,140 |
| Values of 1 KiB: MiB/s; median and slowest small value, ms | 38; 60 to 75, 100 to 133 | 38; 11, 23 to 39 |
| Queuing 256 MiB: seconds; largest host, MiB; slowest small value, ms | 3.4 to 4.3; 195 to 234; 116 to 452 | 4.8 to 5.3; 115 to 126; 37 to 42 |
| Draining it, likewise | 4.5 to 4.9; 213 to 223; 145 to 197 | 4.1 to 4.4; **156 to 167**; 64 to 70 |

So a deep overload keeps only 75 to 90% of what a mild one saves. Making the refused values takes cores from the hosts in these runs, and how much of the fall that explains was not measured.
In the simulator, seeds 2,001 to 2,500 of each of the three stories passed. The slowest recoveries were 1.9 s in `overload-2`, 1.6 s in `overload-10`, and 4.5 s in `strained-hosts`,
apart from eight of 5 to 16 s there that followed a host's return.

## Choices

| Choice | Instead of | Why |
|---|---|---|
| A sender that cannot wait refuses once its queue has grown for 400 ms of receipts | Dropping each value at an age | Built, not committed. The queue then holds that age of the *offered* rate, and a backlog from a stall of 2 s was refused. |
| Slices of five empty turns on very slow hosts | Ten or twenty | The simulator's capacity is 12% lower, but steadier: the worst of 220 runs kept 94% of it, against 91%. |
| 32 MiB of garbage for a small heap | 64 | Only 30 to 50 MiB of a host under a backlog was live. |
| Floods wait for the slowest holder that is in touch | The majority's pace | With three holders the next loss makes it part of the majority, and all that it lags by is then added to the recovery. |
| Large values take turns in `api/intake.go` | Credit for them | One value can be larger than any grant, and plain HTTP has no grants. Folding that in needs values that arrive in pieces. |
| A channel that queues 256 MiB is closed | Trusting credit | It slows nobody. It is what keeps a member that ignores its credit from taking a shared host's memory. |

Nine named durations went (`MostQueueTime`, `BulkQueueTime`, `BacklogTime`, `BacklogInterval`, `LocalTime`, `OverloadRetry`, `AdmissionInterval`, `WatchTurn`, and the scheduler's `recoveryTime`), with two
of the intake's, and two came (`BriskQueueTime`, `LargeTurn`). Several of those that went live on as multiples of `QueueTime`.

## The first collapse

*The fleet* here is that of the command above, at R inputs a second, with the hosts on three cores and the lab on three others. It could do about 12,000.

With 100 Bodies, and the lab on the hosts' six cores, [refusing by strain](overload.md) at 30,000 a second saved 17 million inputs
and left 12 million unknown. Processes grew to 3.3 GiB, untouched Bodies had 30 plans, and hosts no longer accepted connections.

What was shown: a refusal came only after a value had been read, checked, queued and carried to the leader, and every queue was
bounded in bytes, at minutes of such a host's work. Clients held 8 MiB for each input, so values reached their deadline while in flight,
which is what *unknown* means. Each stage below removed one of those queues, and the symptom went with it. That the clients'
goroutines starved the loops is likely from the failed dials, but was not profiled.

| Stage, at 15,000 a second on those 100 Bodies | Unknown | Slowest value | Largest process | Needless plans |
|---|---|---|---|---|
| A window on each line, and grants in receipts | 332,908 | 45 s | 1,225 MiB | 0 |
| Also credit for steps; a sender that cannot wait sheds its old values | 133 | 31 s | 1,010 MiB | 0 |

Timing each stage then showed a line taking 0.3 s, and the gate before it up to 19 s: grants from calmer times were still being spent.

| Stage, on the fleet | R | Saved, millions | Slowest untouched value | Slowest recovery |
|---|---|---|---|---|
| Sends that grow old at a moving gate are refused; horizon 300 ms | 25,000 | 19.0 | 10.9 s | 5.2 s |
| Steps get a longer horizon than sends; a path that fell behind stays limited | 25,000 | 18.4 | 9.9 s | 4.5 s |
| A refusal narrows the sender's own queue | 100,000 | 18.2 | 7.3 s | 9.9 s |
| It stays narrow for 3 s | 100,000 | 16.7 | 4.7 s | 9.9 s |
| An equal part in each grant; horizon 150 ms | 100,000 | 14.6 | 5.3 s | 6.6 s |
| Horizon 200 ms | 25,000 | 18.0 | 2.7 s | 3.5 s |
| | 120,000 | 18.6 | 4.7 s | 6.4 s |
| | 10,000 | 14.4 of 15.5 | 1.9 s | 1.2 s |

No run of the second table left a value unknown or gave an untouched Body a plan. One Body of six components on three hosts, offered
twice its peak of 875,000 a second, saved 105% of it. At 2 million it was bound by the runner's CPU with credit and without; without,
values took 7.9 s, and with it 1.9 s. The window itself passes 200 MiB a second in `credit_test.go`, which is over 2 million small values.

## Earlier choices

| Choice | Instead of | Why |
|---|---|---|
| Measure the answer's time | Hosts reporting how long their work waits, and a budget that shrinks with it | One measure covers CPU, disks and links, and needs no message. The report missed links, and took a second to build and to fade. |
| The window is at the gateway | A second one at the leader | Lines that aim at one delay add up to it. The leader keeps only a bound on memory. Reasoned, not built. |
| Each answer sets the window, by Little's law | Growing and halving | It follows a change in one round trip, so a new leader starts at full speed. |
| The path's delay is its quickest answer | Letting that rise | Busy hosts would pass for distant ones, and queues grow with the load. |
| An equal part on top of each grant | Grants in proportion only | In the simulator one Body got 60 values a second beside another's 800, for good. |
| Own code (`script`, `wasm`, custom kinds) slows no input | Slowing for any reader | A slow branch would hold up a fast one, and bursts could no longer wait on disk. |
| A Body may store four times the room that is left | Equal shares of the disk | It needs no count of Bodies or of what files really take, and always leaves some for the next. |
| A cushion of 40 MiB | 16 MiB | On disks of 160 MiB, the filler's log and checkpoint left a neighbour only 2 MiB. |
| Watchers take turns with large values | Cutting off those that do not read, alone | Forty of them took 893 MiB with only the turns, and 220 to 270 MiB once a watcher also kept its credit until it asked for more. |

## What is left

- A fleet at six times its capacity can still take 5.5 s to recover, and 7 s on cores that other programs fill. In the runs that were traced, 2 s went on noticing a silent leader, and 2.5 s or more after the plan.
- A host that drains a backlog has 160 MiB, of which the state store's cache is 32, and twice that with garbage.
- Each input of a merge has its own window, so a flood that begins at all of them overshoots by a few batches each. That is the tail of `strained-hosts`.
- Raft's 8 MiB in flight to each follower follows neither the share of memory nor the time.
- Company is found in each Body. A flood alone in one has wide windows, and delays the small values of others on its hosts.
- The share bounds buffers, not the heap.

## A far sender that never caught up

An outside check at round trips of 200 to 300 ms cut one link, and a sender of 100 values a second then fell behind for good: one batch every 1.4 s, and new values
8.2 and 10.7 s late. A sender judged its answers against the quicker of its own best and its host's best. When its host's way to the leader grew, through a relay,
the sender's own leg to that host fell out of the sum and passed for a queue, so credit grew by a fifth at most in each answer.

It now keeps that leg apart, as its best answer less the host's, and adds the host's present best. While the host's way stays the same, nothing differs.
The same two runs then had at most 5.3 and 4.6 s. In the first of those, components ran after 2.3 s, and the rest was three round trips of a 10 s backlog.
The simulator had far senders, but never moved one's host behind a relay.

On a starved machine, a sender still waited 10 to 12 s after a healed split, with 65 to 136 values in each second's batch. That is the size of the least window, 8 KiB,
to which one late answer to a small batch can bring it. The least now grows with distance, to 48 KiB at 250 ms. This cause is inferred from those sizes: three traced runs on a
calm machine, before the change, did not show it, and all nine of their senders caught up within 2.3 s.
