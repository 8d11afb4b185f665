# Running a fleet

The aim was 12,000 real Bodies, each checked value by value, on machines that cannot be told what to do once started.
Current figures are in [docs/fleet.md](../docs/fleet.md). Figures here marked *shared* come from a 32-core VM with a load
average of 30 to 100 from other work, and are rough.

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

## The full-size run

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
