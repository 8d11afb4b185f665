# Running a fleet

**Decision.** Every machine works the whole run out from a seed, and harms and checks only its own share. The full fleet is started
only at a crowding that a slice has held: 15 machines, with the full fleet's 60 members and 24 peers for each process.
Current figures are in [docs/fleet.md](../docs/fleet.md). Figures here marked *shared* come from a 32-core VM with a load
average of 30 to 100 from other work, and are rough. All others are from one run each on 8-core VMs, whose tunnels use the same cores.

## Sizing by slices

Each slice is 15 machines with every Body at 5,000 inputs a second, `--tick 100ms --threads 4`, between `72728df` and `180ef98`.

| Bodies | Cores for 12,000 | Machines busy in the calm | CPU an input: hosts, lab, rest | Calm p99 | Refused in the calm |
|---|---|---|---|---|---|
| 1,200, the first run on new VMs | 1,200 | 79%, at most 89% | 10.2, 1.9, 3.8 µs | 1 s to never | 3%, and 40% on the busiest machine |
| 1,020 | 1,412 | 69%, at most 77% | 10.4, 2.1, 3.7 µs | 299 ms | none |
| 900 | 1,600 | 61%, at most 73% | 10.4, 2.1, 3.9 µs | 164 ms | none |
| 900, offered four times as much | | 84% | 6.9, 1.7, 2.5 µs for each saved | | half |

800 cores allow 13.3 µs for an input with no idle time at all, and the calm takes 16.4. Flat out, batches grow and it takes 11 µs, but values
then wait over a second. So 800 was ruled out for 33 core-hours, where the full run that failed had cost several hundred.

The *rest* is the tunnel, its relay to the VM's host, and the loop device under the disk. The hosts' profile is flat: applying the log 22%, running
components 15%, system calls 9%, and no function over 5%. Two cores would have to become one in many places at once.

Nothing else binds. A machine with 60 Bodies sends 60 to 70 MB/s and writes 60 MB/s; under the overload it did 200 and 170. It needs under 3 GiB
of memory and 2.5 GiB of disk. An input is about 300 bytes on the network, and 200 on the disks.

## What the slices broke

| Seen | Cause | Done | Effect |
|---|---|---|---|
| At twice capacity, 10 of 74 recoveries took 5.2 to 11.9 s | Elections ran to 3 to 6 terms. A campaign began with 60 ms, and a vote is saved before it counts. Leaders that had just lost a follower also took 1 s without a commit for a wedge, and resigned | Both waits grow by the time that a write has lately taken (`180ef98`) | The slowest of 74 took 4.2 s, with other changes of those minutes. Alone, the story `slow-votes` fails 23 of 37 seeds without it and 0 of 200 with it |
| 35 plans by 750 untouched Bodies, in bursts on single hosts as their neighbours swapped holders | Taken to be the rule that moves the lead off a slow disk, which needed only 2 s. The log did not say why a leader resigned | It needs [10 s](placement.md#a-slow-disk), and the reason is logged (`5fc932f`) | `brief-slow-disk` fails every seed without it, and none of 200 with it |
| 4,583 values left unknown | They were on their way when a majority went to sleep for 40 s, and a sender gives up after 30 | The fleet's senders wait 5 minutes | None since. A sender with the default still gets `unknown`, as promised |
| One Body never came back | A holder slept, a second was replaced, and the third rebooted. It then waits for the replaced one, as promised, until its owner vouches. The lab's owner looked only when some output could flow | It looks after every reboot (`9962184`) | |

## The second full-size run

`009bc9c` ran on 200 machines, which is the crowding of the 900-Body slice. It did not collapse: memory stayed level, and every saved value arrived.
But it refused 3.3% in the calm where the slice had refused nothing, and 117 recoveries in the churn took over 5 s.

The slice had predicted the hosts' cost, 10.4 µs against 10.8, and not the machines. In it no VM that was looked at lost over 7% of its time to others (*steal*).
With 200 of them a few lost far more. By fifths of the machines, in order of steal in the calm:

| Steal | 0.3% | 1.0% | 2.1% | 4.1% | 12% |
|---|---|---|---|---|---|
| Refused in the calm, of the clients on those machines | 1.4% | 2.2% | 1.6% | 3.2% | 8.4% |

- Five machines lost 15 to 38% throughout the churn. The 13 neighbourhoods with a storing host on one of them had 93 of the 117 slow recoveries, and the other 27 had 24.
- Before the churn, 732 plans were made because a host "cannot save", and 719 of them for the hosts of the worst machine. Its disk stalled for 2 s again and again, and each
  time the offer of storage went and came back. That also makes the long tail of "plans to recover", which counts from before the calm.
- The slowest recovery, 22 s, had a leader that lost its majority before its first plan, and then seven more terms.

**What the product lacks** is a way to take work off a slow host: the planner does not know how busy one is, so the Bodies on it refuse while their other members idle.
Nor does it damp an offer that flaps. Neither was built. The cause was traced from logs and was not reproduced on a slice, which the next attempt should do first, with one machine at 60% of its speed.

Wrong guesses: that 15 machines show the spread of 200; and that touching a new VM's memory first would be quick. It went at under 200 MB/s, which also
explains why first runs are slower.

**With 7,400 Bodies** on 185 of the same machines, half busy, five recoveries still took over 5 s. All five were in two neighbourhoods with a storing host on
the worst machine, which now lost half its time. In the two that were traced, that host had come back 2 s before the leader was lost. A new leader was elected in 2 s, and its first plan took 8 and 11 s more.
It presumably waited for that holder to catch up. So the largest fleet that has passed this churn is the slice of 1,020, for 150 s, at `bef790f`.

The overload slice ran beside it, on 15 of these VMs. They saved 6.7 million inputs a second, where those of the earlier slices had saved 9.1 million.

## Time not serving

Adding up recovery times would charge every loss with the 100 ms of clock allowance and the 100 ms tick, which is 0.5% for a Body that never
misses a value. So each input is classed instead, by how its Body stood when it was due, and is *unserved* if it is refused or takes over a second.
Inputs come evenly, so their share is the share of time. It hides a pause of under a second, and the recovery times show those.

Whether a majority is up depends on swaps that the schedule cannot foresee, so the lab asks for the holders 1.5 s before each change. That decides
the class, and never a violation. A wait after a reboot was first read from refusals. Outcomes come in order, so those stayed behind the one
value in doubt until the wait was over; the lab now asks for the status.

With 40 s sleeps and a replacement every 43 s, about ten Bodies in a run would lose a second disk before they could make good the first.
The schedule replaces a host only if each of its Bodies has had 15 s with all holders up since its last lost disk.

On 900 Bodies 1.7% went unserved, and on 1,020 it was 5.1%. A trace of every half second, by the nearest change before it:

| After | Share of the unserved |
|---|---|
| A split heals | 47% |
| A host restarts or is replaced | 22% |
| A change that befell only other Bodies | 17% |
| Any loss | 11% |
| A sleeper wakes | 2% |

So losses are cheap and returns are not. A host counts as up from its start, and takes 1 to 3 s to load 60 Bodies. When twelve hosts catch up at once,
their machines saturate and values take 1 to 2.5 s. Senders then count as behind, and refuse for another 2 s after the delay is gone.

## One schedule, worked out everywhere

Members, programs, rates and faults are a pure function of the seed. A machine harms only its own processes, and checks
only the Bodies founded on them, so it also knows when a *remote* member goes, and what must follow. That needs three things:

- **Keys without messages.** Hosts' keys are derived from the seed, so a Body's owner can join a remote host through the
  product's API. Such keys are no secret, so fleet hosts have only the six pure kinds, and refuse public addresses.
- **Clocks.** A value sent just after the scheduled loss may pass through the host before a late signal lands, and
  show a recovery of nothing. So the checker believes in a loss 100 ms late, which is the floor of every figure. On 55
  machines, faults were 10 ms late at the median, 88 ms at p99 and 184 ms at worst.
- **Knowing who holds.** The schedule cannot predict swaps. It judges a first loss by the holders seen just before,
  a later one only if a single member with storage is away, and merely times the rest.

At one input a second over 25 outputs, a Body's recovery cannot be told from its quiet, so each change is followed by a
value to every input. Repeating that every 500 ms until the outputs flowed doubled the load on an overloaded machine.
It is now repeated only after a refusal.

## Earlier runs

At `6b222af`, with senders of single values and refusal only by bytes. The rest of this page is from then.

| Bodies | At full rate | Cores | Scenario | Result |
|---|---|---|---|---|
| 12,000 | 20 | 560 | storm | No violation. Recovery p99 2.0 s, worst 2.2 s; 2 plans by untouched Bodies |
| 12,000 | 20 | 560 | 15 minutes of churn, with absences of 2 to 15 s | No violation. Recovery p99 0.78 s, worst 2.1 s |
| 2,500 | all | 560 | storm | No violation. 23.2 µs an input; untouched p99 266 ms on the return |
| 3,800 | all | 560 | storm | No violation. 18.7 µs; untouched p99 6.8 s on the return, and 19 s at worst; 6,015 unknown |
| 12,000 | all | 1,760 | storm | 199 recoveries over 5 s; calm p99 40 s; 11 million unknown; a process of 6.1 GiB |

At `ea71dd9`, restarting all 25 processes of 300 Bodies in turn lost nothing, and outputs flowed within 0.19 s of each `SIGTERM`.

## What broke first

| Found | How | Done | Effect |
|---|---|---|---|
| Heartbeats | 50 idle hosts took 2.4 cores (shared): about 150 µs a beat, nearly all of it waking up | Peers and clients beat on multiples of the calendar clock, so a host wakes once for all | 25 idle hosts with 150 Bodies: 1.0 cores to 0.4 (shared) |
| Heartbeats again | They still took a third of a 2-core machine | A host with over 16 peers makes one beat in three, and says so | 50 idle hosts: 0.7 cores to 0.4, on different machines |
| Handshakes | A fifth of the CPU in a storm's profile: each client without a majority dialled every member twice a second | It waits half as long as it has already waited, up to 2 s | Not measured alone |
| The lab's own handshakes | Status, plan and history from each member took 20 s at the end of a 2-core run | Status from each, and history once, since the leader answers that anyway | 4 s |
| Compiling | A fifth of the CPU of forming is HCL, mostly its lexer. A starting host parsed all its programs at once | One fewer at a time than it has cores | Not measured alone |
| Memory | 624 KiB of heap for a member; a tenth was one record type, copied for every `map` | Such types are shared | Lost in the noise |
| Memory again | A heap profile held 1.6 decoded programs for each member | A process decodes each once | 608 KiB to 496 |
| Catch-up | On the mass return at full rate, untouched Bodies' p99 went from 0.35 s to 4.3 s | One long turn in a round, and 1 MiB of messages in a turn | Two pairs of small runs: 197 to 131 ms, and 295 to 258 ms (shared). **No gain on 106 machines**, and since replaced; see [catching up](catch-up.md) |
| Denial | In churn, 110 values were refused for an unknown token, and a denial ends a client's receivers | A member that has just joined denies all tokens, so one denial among silent members is no longer final | The cause is inferred from the code, and was not reproduced |

What remains is that **an input that comes alone costs about 5 ms of CPU** across its Body, and 30 to 40 KB of disk
writes, against 30 µs at full rate. It is dozens of messages, each waking a process, and several syncs. The fleet's
33,000 quiet inputs a second cost about as much as 5 million at full rate. Pacing cannot help, since a host's 60 Bodies
spread over 24 peers. Letting acknowledgements wait for the next commit [saved only a ninth](log-path.md#a-wrong-guess).

## What the large runs broke

The first runs on many machines, at commits `bcadc35` to `8e9bbe8`, took 35 to 39 µs for an input. The storm on 12,000 Bodies kept every promise, but
its p99 of recovery was 2.9 s. At full rate 1,100 Bodies were clean, and 2,500 had three recoveries of 5.0 to 7.2 s and 172 plans by untouched
Bodies. Churn on 55 machines, 78% busy, had 3,309 violations: about 2,700 slow recoveries, replacements of up to 118 s, and at least 14 Bodies
that lost two of three holders for good. The runs that passed later had the fixes below, and also more machines for each Body, so they do not
show how much the fixes alone did. Restarting all 375 processes of 4,500 Bodies, on 33 machines, lost nothing even then.

| Seen | Cause | Where |
|---|---|---|
| Bodies lost two of three holders | A replacement that was not done before the next host went had to wait for that host | [Catching up](catch-up.md#restoring-redundancy) |
| Two Bodies were not whole | Unknown. The lab kept its last error, and that was a dial which met the closing deadline. It now keeps the one before | |
| Recoveries of 5 to 7 s | A starved host added every lateness of its own to the silence that it would bear, so 2 s became over 3 in a small run | [Failure detection](failure-detection.md) |
| Plans by untouched Bodies | Not reproduced. A host that was 2 s behind took its own disk for stalled, which would do it, and no longer does | |
| Seconds of delay on the return | Long turns of draining Bodies; and checkpoints that all fell due together | [Catching up](catch-up.md#the-mass-return) |

## Dealing processes to machines

Processes were first dealt out in turn. That was fair with 18 to a machine, but the full-size run has four. Measured one by one at full rate, a process
with storage cost 1.1 to 2.6 times the average, and one without 0.03 to 0.2. So a machine with three of the first kind would have had
half as much again as one with two, on machines that were expected to be 85% busy on average.

Each process now has an estimated cost, from its offers and its Bodies. The dearest are dealt first, each to the least busy machine, and
clients fill what is left. By that estimate, 250 machines are within 2% of each other. The first version put all three members of one Body on
the same machine, which an existing test caught; neighbours now go to different machines.

## The first full-size run

Smaller runs on one machine projected 1,230 to 1,900 cores for all 12,000 Bodies at full rate. It ran once, on 1,760, and used 1,356. The average
was right and the run still failed, because a few dozen machines fell behind and never recovered ([overload](overload.md)).

The same crowding, 54 Bodies to a machine, was then run on 70 of those machines with the same build, after they had run for 25 minutes. It took
18.7 µs of a whole machine for an input where the first had taken 22.6, and had no violation. On one VM, too, a first run had fallen 12 s behind where
later ones did not. So the likely trigger is the cost of touching a new VM's memory, which is not proven. A throwaway load first would have been cheap.

## The fleet on two cores

The 300-Body storm needs about 8 cores at 1 to 10 inputs a second. On 2 it fell seconds behind, and 15 recoveries took
over 5 s. After that run the quiet rates were tied to the number of cores, and the storm and return were each shortened by
5 s to fit two minutes. So a 2-core run is a lighter test than a 16-core one, and its report says so.

With those settings a 2-core VM still had 4 slow recoveries in one run, and 29 in another while the machines beside it
were busy. The settings were then left alone. With the second heartbeat change, a run pinned to 2 cores passed, with a
worst recovery of 4.05 s, in 128 s. That is little margin, and over the two minutes.

Both changes were then undone, because they made a failing test easier instead of the system better. The run has its first
rates and lengths again, and does not pass on 2 cores.

## Wrong guesses

- 55 machines carried the storm at 70% busy, and were expected to carry churn. Churn and its probes added an eighth,
  and the busiest machines fell seconds behind. Two minutes of churn first would have shown that for an eighth of the cost.
- Forming more Bodies at once, by neighbourhood, was expected to save syncs. It went from 23.3 s to 22.1 s.
- Less garbage was expected to save page faults. `GOGC=60` and `GOGC=400` were both a quarter slower than 200.
- Spreading clients over machines by input rate left the machines that had a full-rate Body with almost no others.
  A full-rate client costs as much as about 16 quiet ones, not 1,800.
