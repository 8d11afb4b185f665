# A blind holder

**The decision.** From version 6, the remote holder keeps only ciphertext. It appends and votes, and never leads or applies. When its log is the longest, a holder at home fetches that log and then stands for election. [Seals](seals.md) has the keys and the large values.

## The problem

Most homes have one or two machines that stay on. A [remote holder](remote-holder.md) mends their nights, but it could read everything, so no co-op could turn it on for its members.
These are percents of time down, from a model with made-up schedules. It charges the blind holder a fetch of 3 s after each outage.

| Always on | No remote holder | A silent holder's seat moves after 10 s | A hardware counter on each host | Blind holder |
|---|---|---|---|---|
| A server | 70.9 | 70.4 | 70.3 | 1.28 |
| A server and a Pi | 1.54 | 1.52 | 0.36 | 0.005 |
| Three boards | 0.010 | 0.006 | 0.009 | 0.002 |
| Three hosts, each away a minute in five | 10.9 | 10.9 | 9.9 | 1.7 (1.6 if it can read) |
| Eight such hosts | 4.6 | 3.8 | 4.3 | 1.2 |

## The design

| Rule | Why |
|---|---|
| The leader seals each entry as it sends it. | The disks at home and the judge stay as they were. |
| The blind replica's Raft is a learner beside a voter that does not exist. | The library lets a learner vote, and such a one can never stand or be misled by a change of holders. |
| A holder at home steps each fetched piece into its Raft in a new term. | A leader that is still alive counts on what that holder has acknowledged. Its next heartbeat would commit whatever has replaced that entry. |
| The leader uploads a *base*, which is a sealed checkpoint. | The blind holder cannot make one, so its log could never be trimmed. |
| A base for a new reader waits for the last entry that was sealed without that reader. | Entries are sent before the record ahead of them is applied, so a base at that record would leave some that the reader cannot open. |
| An append is taken only once the leader's view is synced. | Otherwise an image from before a swap is cleared by the dismissed holder and the unwitting blind one. |
| The holder reads an outline of the view, with the whole view sealed inside. | One message then serves greetings, joins and knocks, and the home believes only what is inside. |
| Messages, stream items, and the fields of greetings and views pass only if they are listed. | Whatever is added later stays at home by default. |
| It is never the middle of a tunnel. | A go-between reads what it passes on. |
| It keeps the steady time, but the home believes it only within 0.4 s of what a member at home has kept. | At first it had none. An independent tester (a model) then saw each election of a restarted holder set the time back by that margin, until histories were dated 1.56 s early. |
| It does not count while the holders at home differ. | It has no state to compare, and with the leader it would go on saving what may be wrong. The owner must now choose, where a readable holder decided. |

Each entry shows whether it may change the voters, since a keeper of [farewells](farewell.md) must know. The outline has the Body's pass for its relays, which a holder behind a router needs.

A readable holder is converted as a stale disk is refilled. It gives up its replica once the record is saved, and deletes its log only after the home alone has saved the record that gives it a new one.
Until the first base has come, the loss of a holder at home stops the Body. So does one in the instant before the leader decides, which a sweep met once in 120 runs. No value is lost by that.

## Options that lost

| Option | Verdict |
|---|---|
| A witness without data, as MongoDB's arbiter is | It cannot be a value's second disk. |
| No fetch | On the bare Raft library, 293 of 1,000 random runs stuck after a death at home. With it, all of 5,000 went on, with one history. |
| A fetch in the present term | It forks, in a script that is now a test. |
| The view and the envelope in the log's metadata | That is atomic with the entries, but is written with each of them, and a view has some KiB. They go to the state store, and appends wait for that. It costs one sync for each term and view. |
| Sealing the snapshots that holders at home exchange | Those resume by digests of what the receiver has, which it cannot make of ciphertext. |
| Pieces of a fixed size | A piece takes a round trip. Small ones, together with the forgotten asks below, took up to 17 s in the simulator, and large ones are asked for twice on a thin link. They now grow while they come quickly. |
| Tell a phone or a relay who is behind | A search of all states found a fork: the server saves with the laptop out of the witness's reach, which then clears an image. |
| Count boots in a TPM | So did this, with an image from within one boot. |
| Note a counter while the laptop is shunned, or pledge to shun it | Both are safe, and would take a lone server from 1.28% to about 0.43%. A plain Pi has no counter, and a pledge stops a majority while the co-op is away. Neither is built. |
| Two voters, the server and the co-op | That gives 0.34%, but the death of either ends the Body. |

## False greetings

The home took the holder's greeting as it takes a member's. A test that falsifies one field at a time stopped a Body of two sound holders with nine lies of twelve: a fork, another history in three forms, a later version, an unseen boot of either disk, and two kinds of term.
Most of those stops were for good. A lie to a laptop did the same, since that passed it on as its own, and so did a raised term in Raft's answers.

| Rule | Why |
|---|---|
| A greeting that speaks against this member, or against one at work beside it, is taken as that of an absent member. | To drop all of it is a cut link, which is safe. To count the holder and ignore only its marks would not be. |
| That holds for a rebooted member too. | It then gets no answer and waits, as an image should, and the owner can still vouch. To believe it would let one greeting after a power cut condemn both disks. |
| Only a candidate or a leader learns marks from it. | They alone count its vote or its syncs. Any other member would launder the lie. |
| Its terms count only while a holder at home is out of touch, and never past 2⁶². | It never stands, so it has no term that the home lacks. With three voters it never needs a second round of its roll call either. |

A first design kept the holder's marks apart as hearsay, and let the accused go on. It was dropped on paper, since a leader that has won with that vote must refuse the old boot.

What remains cannot be told from the truth. While a holder at home is away, the co-op can say that it has seen a later boot of that disk, which is then refilled. If it falls silent meanwhile, the Body needs `recover`, as after a real image and a real loss.
There are two costs. Under `holders one`, an image of the holder no longer stops when it meets the co-op, but shows the trouble `disputed`. And a co-op that has met a clone, which nobody at home has, stays out until it is enrolled again.

Ten stories with a blind holder were then played with 120 seeds each. Only seeds 71, 75 and 88 of `lone-server-dies-at-night` failed, as they do without these rules: that story waited in vain for a base, [by its own fault](#a-base-that-was-never-due). The search of all states was not repeated with these rules.

## As a go-between

Promise 4 holds if hosts reach each other through one member, and a readable holder was such a member. A blind one at first passed nothing on, so of two hosts that reached only it, one was left out of the plan.
Now the two ends seal such a [tunnel](tunnels.md) (`seal.Channel`), and any go-between at home is tried first. The simulator's checker counts on a blind go-between again.

| Option | Verdict |
|---|---|
| The log's key (argued) | Only a leader draws one, and two hosts may need the tunnel in order to elect it. A recorded session could also be played again. |
| HPKE to the peer's key (argued) | A removed member knows the pass, and could open a tunnel in any name. A key that is stolen later opens what was recorded, passwords included. |
| TLS (argued) | It needs one ordered stream and a goroutine. A tunnel has three lanes that overtake each other, and runs in the simulator. |
| **Noise KK, on the keys that members already have in the view** | Chosen. The far end spoke first anyway, so the handshake adds no trip. Its answer begins each lane, so no lane waits for another. |

The holder learns the sizes and times of what passes. A member that has yet to record its key gets no such tunnel. The cost in processor time has not been measured.

`TestABlindHolderJoinsTwoHostsThatCannotReachEachOther` was marked to fail. The tunnel's own tests lose, repeat and damage messages, and try a wrong key at each end, and `TestTwoHostsAtHomeReachEachOtherThroughTheBlindHolder` runs real hosts.
Of 1,086 seeds in eleven stories with a remote holder, one failed, by [an older fault](bugs/blind-holder-behind-a-stalled-disk.md).

## Evidence

Before it was built, the rules on votes, the fetch and the view were searched with an image or clone of either kind of holder, in worlds of up to 14.7 million states. None was bad. That search had one bad disk, one swap, three elections and no bases.

The simulator searches every message to the holder, and its disk, for planted values, program text, names and a token's hash. It also requires that the holder's view is never two changes of holders behind its entries.
That check is what catches the mutant without views. No story forks by it, since greetings carry views too, and a holder's marks betray most images. The fetch's mutant is caught by a script, since simulated members stand for election before it does harm.

Two runs of `bodylab coop` with 100 homes, on a machine that was overloaded with other work, had no violation. The holder took 0.04 cores in the calm, and 1,005 and 964 KiB a home at its peak.
When all servers died at once, the slowest value took 1.3 and 2.1 s. The two runs of a readable holder that were to go between them did not finish starting in 120 s, so there is no comparison.

With 750 homes, each kind of holder had one run of `bodylab coop --size 200 --duration 15s --away 10s`, with up to 125 hosts in a process and seed 7102, on a 32-vCPU AMD EPYC VM that ran nothing else. The blind one, at `d9a316ae`, had no violation.

| Phase | Cores: relay; holder | Slowest favoured value, ms | In the crowd | Among bystanders | Plans |
|---|---|---|---|---|---|
| Calm | 0.08; 0.27 | 9 | 37 | 22 | 0 |
| Killed | | 9 | 59 | 22 | 0 |
| The return, of 19 s | 0.25; 0.66 | 17 | **3,303**, and 63 deliveries missing | 1,496 | 159 |
| The next 10 s | 0.11; 0.42 | 68 | **1,108** | 891 | 16 |
| Silent | | 6 | 97 | 62 | 0 |
| The return, of 9 s | 0.32; 0.59 | 26 | 88 | 64 | 0 |
| The servers die | 0.09; 0.55 | 792 | 2,265 | | 750 |
| Without them | 0.07; 0.46 | 42 | 155 | | 0 |

Every saved value was delivered in the end, so the missing ones were refused. Memory peaked at 749 KiB a home, of which the relay had 136. The first return is worse than any that a readable holder had in earlier runs, and is [traced below](#the-pause-at-a-return).
The readable holder, at `1a0b75b9`, was stopped after 250 s and gave no report. It took 0.75 cores in the calm, and its returns lasted 104 and 35 s. But the VM's cores waited 32 s for their host in that run, against 1 s, so this is no fair comparison.

### The pause at a return

Three cores carry one street of 125 servers and one of boards, which is the density of the large run: `bodylab coop --homes 113 --favoured 1 --size 200 --seed 7102`, with the co-op on one of the three.
Its two returns paused the crowd for 770 and 780 ms, and bystanders for 611 and 579, while the favoured home's slowest value took 12 ms. We first guessed that sealing a base was the cost, but a profile of a return showed no sealing.
It showed ordinary work, and handshakes, of which nearly half answered the lab's own questions for `status`. And the servers' collector had run for 1.5 s within the first return, over the heaps of all 125 hosts.
So a trial build, which is in the history as "Try the co-op's return with and without a collection in the streets", took turns among three kinds of return:

| During the return | Slowest value in the crowd, ms | Among bystanders | In the favoured home |
|---|---|---|---|
| The streets collect, and the lab asks | 422, 678, 512 | 383, 696, 405 | 4, 4, 10 |
| The lab only asks | 157, 91, 137 | 148, 74, 96 | 7, 7, 4 |
| Neither | 66, 65, 73 | 59, 45, 66 | 2, 7, 4 |

On this slice, then, the pause is the lab's, since no real home shares its collector or is asked five times a second. Nothing in the product was changed for it.
That trial never made a plan in a return. A later run of the slice, with four kills and the profiler on, did: its first return paused the crowd for 2.0 s, with 75 plans and 3 deliveries missing. The streets' logs give the order of events:

1. A return costs each server 7 to 11 ms of processor time, for its handshakes, the holder's catching up and the lab's questions. So 124 of them put about a second of work on a thread that was over a third busy already.
2. Their common collector began a cycle of 1.8 s at that moment.
3. The boards, in another process, heard nothing from their servers, and 34 were rightly elected. The servers' return made as many plans again.

No real home shares a thread or a heap with 123 others, so the cause was the lab's layout. `--street` now sets how many hosts share a process. These runs have 113 homes on three cores, seed 7102, and the lab's questions as before:

| Hosts in a process | Slowest value in the crowd, in each of four returns, ms | Plans | The homes' cores in the calm |
|---|---|---|---|
| 125, with the profiler | 2,030, 1,182, 540, 384 | 75 | 0.7 |
| 10 | 178, 200, 442, 115 | 0 | 0.8 |
| **1** | 340, 180, 84, 84 | 0 | 1.0 |

We had assumed that a process for each host would cost too much. It takes 20 MB, so it is now the default. The homes still need cores to spare: 162 of them on two cores, ten hosts to a process, filled both in a return and paused for 2.4 s.
To keep the streets and forbid their collections during a return was the other option. It would have hidden the homes' own collections too.

### A base that was never due

We had taken the three failing seeds of `lone-server-dies-at-night` for a first copy that came late. That copy came within three seconds, and the story was waiting for the next.
All three draw the load `large-state`, which adds 4 KiB of state with nearly every value. After ten minutes, seed 71 had 65 MB of state and 43 MB of log at the holder. A base is due when the log is twice the state, so none ever was, and one would only have made the copy larger.

Under that load the story now adds and removes a backup key, which is the other cause of a base. It keeps its seeds and its load, and still needs two bases before the server dies. `TestALoneServerWhoseStateKeepsGrowingDiesAtNight` failed with each of its seeds before.

### The first sweeps

They found these:

- A lost disk has its vote again before its copy has come. If the leader died then, the readable holder led and refilled it. So a holder without any state must fetch, from a base that may not list it.
- The holder dropped parts of a base while it synced a view, and the leader waited for ever.
- It trimmed entries that its Raft had yet to read back.
- It forgot a pending ask whenever the asker's term rose, which each piece makes it do. A fetch then took a second for each entry.
- At the moment of conversion, a view went down its stream, and through a tunnel of which it was the middle.

The search for program text first missed it on a readable holder too, where it is stored as JSON. The story of the conversion now requires that each kind of secret is found there.
The checker of views was wrong twice. A new leader may pass on old entries before it has applied the views between them, and one with a stalled disk hears of a change before it applies that. Neither can put the holder two changes behind.

## What a home costs, in full

While two holders at home save within 25 ms, the remote holder gets entries in batches, up to 0.7 s late. It gets them at once as soon as a save takes longer.
Every saved value is on a majority all the same. But if both hosts at home are destroyed together, a recovery from the remote holder's copy may lack the last 0.7 s, and whatever the uplink had not yet carried.

Sealing adds 42 bytes to an entry. The home sends its whole state again when the holder's log has outgrown both 4 MiB and twice that state, and when a member or backup key comes or goes.

If the Body names a relay, it leaves the dialling to the home for 15 s after it starts, or loses a host that had called it.
A home makes no new plan when it loses the remote holder or gets it back, unless it has turned off the strict roll call.
While it has a majority without the remote holder, it dials that every 1 to 3 s. It dials at once when it needs it.

## The run with 750 homes in full

`bodylab coop` runs one relay and one holder on one core, and homes of two real hosts each on other cores. The homes let no connection in, and are a round trip of 20 ms from the holder.
Each has 200 components and 5 inputs a second. In a tenth of them, every value comes and goes through the relay, to which no delay is added. Every delivery is checked.

    taskset -c 1-31 go test ./cmd/bodylab -v -run OneCoreKeeps -coop-core 0

Each host has a process of its own, and they share 31 cores. The 25 *favoured* homes go first on those, and the *crowd* is the rest. Twelve further homes, the *bystanders*, have no co-op, so their waits come from that sharing alone.

These are three runs with 750 homes, a sixteenth of 12,000, on a 32-vCPU AMD EPYC VM that ran nothing else. Their seeds were 380704291, 490175137 and 979968553. None had a violation, and no value of a client at home was refused.

| Phase | The co-op's cores | Slowest value at home, ms | Among bystanders | Plans |
|---|---|---|---|---|
| Calm | 0.30, 0.26, 0.25 | 22, 21, 23 | 7, 7, 8 | 0 |
| Both processes are killed, for 10 s | | 24, 22, 22 | 6, 3, 5 | 0 |
| They return, which takes 16, 15 and 10 s | 0.88, 0.84, 0.82 | 26, 23, 22 | 7, 8, 11 | 0 |
| The next 5 s | 0.33, 0.41, 0.31 | 36, 22, 23 | 5, 4, 7 | 0 |
| Both fall silent, for 10 s | | **45**, 26, 25 | 7, 5, 6 | 0 |
| They return, which takes 16, 16 and 13 s | 0.85, 0.86, 0.86 | 27, 36, 37 | 7, 9, 9 | 0 |
| The next 5 s | 0.33, 0.66, 0.26 | 26, 32, 21 | 5, 6, 7 | 0 |
| Every home's server dies at once; the first 5 s | 0.72, 0.71, 0.70 | 3,868, 3,215, 3,775 | | 750 |
| The next 10 s, in which each save needs the co-op | 0.81, 0.81, 0.62 | 928, 887, 635 | | 0 |

A loss or return of the co-op is to pause no home with two holders awake for 0.5 s, and none did. A client that is outside is cut off while its only relay is away.

The last two rows are a harsher case, in which all homes come to need the one core together. Both are worse than [the earlier run's](#evidence) 2,265 and 155 ms, which gave the first of them 10 s. Favoured homes waited up to 867 ms in the last, so the wait is probably at the co-op.
We suspect the holder's collector, since a slice with 150 homes and a fifth of a core had a cycle of 231 ms beside a slowest value of 204 ms. That is not shown for the full runs.
The test at first held the last row to 0.5 s too, and all three runs failed by that alone. It now judges the pause only while two holders are awake at home.

The test was later run at `78350ae1` and `86096063` in turn, on such a VM, and passed all four times. The slowest values were these, in ms, for favoured homes and the crowd:

| Build | Seed | The servers die | Without them |
|---|---|---|---|
| `78350ae1` | 60041215 | 1,840; 3,171 | 770; 810 |
| `86096063` | 624346880 | 2,570; 4,631 | 1,072; 1,195 |
| `78350ae1` | 977791939 | 2,232; 4,108 | 945; 1,023 |
| `86096063` | 771967341 | 1,680; 4,573 | 579; 587 |

In the other phases the slowest took 35 ms under the first, and 103 under the second. The co-op's core was 79 to 81% busy in the last phase of all four, and favoured homes again waited nearly as long as the crowd.
**That phase still misses 0.5 s, and is untraced.** These runs did not record the holder's collections, which `GODEBUG=gctrace=1 bodylab coop --keep` writes to `coop.log`.

The co-op's memory peaked at 811, 918 and 870 KiB a home.
Memory is that of both processes, without the kernel's buffers. A phone that is a member and is out [costs the relay more](../docs/scaling.md#other-parts).
