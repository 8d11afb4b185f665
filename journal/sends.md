# The two ends of a wave

**A connection's wave is one frame, one operation, one waiter and one receipt, and is cut into its batches only when they fare differently.**
The client writes the send records as an entry holds them, so no rule of the log changed. Deliveries share a frame, and all of a connection's
acknowledgements are one binary record. It gained only about 3%. With 60 Bodies the target of 6 µs is **missed**, and the client alone takes 2.2.
One Body's peak is 1.8 million a second, which **misses** 2 million.

## The problem

With 60 Bodies a wave has about 125 inputs for 23 paths. It was 23 frames, operations, tickets, waiters and receipts, and 23 frames of deliveries.
Each output acknowledged once a second with a command that was written as JSON four times and read six times. On the hosts, all that was about 14%
of the profile. The client took 3.3 µs an input, against 0.9 in a flood and the prototype's 0.8. [waves.md](waves.md) expected one send for the wave to remove most of both.

## The design

A wave is send records, each behind its length. Its batches take consecutive ids, and an answer names a range of ids.

| Place | The wave stays whole | It is cut |
|---|---|---|
| The session checks each batch | One request | Around a batch that is wrong |
| The gateway | One operation and one ticket | If a sender waits for credit or for blobs, or the window has no room for it all |
| The leader judges each batch | Consecutive sends of one entry share a waiter | A batch that waits or is refused leaves a hole in the range |
| The answer | One receipt | The gateway cuts an operation when an answer covers only part of it |

So order, repeats, gaps and refusals are judged for each sender exactly as before, and one slow input holds up no other. A receipt's credit is a
multiple of the batch's weight (`credit.Grant`), so that one number serves 23 senders of different rates. In the simulator, all senders at one host share waves.

Other designs, which were not built:

- **One sequence for the connection**, with each value naming its input. A refusal of one input then takes values out of the middle of a sequence, and named
  senders, sources and format 1 would all keep the old record and its judge. It would save about 20 bytes and one lookup for each batch.
- **A new record for the wave.** It must be accepted or rejected whole, so the leader would judge twice. An entry is already a run of records.
- **One receipt, always.** Every input of a wave would wait for the slowest.

An acknowledgement that has no effect is listed in the result, and its record is still accepted. Otherwise one reader that had been taken over would
block all the others of its connection.

## What each change gains by itself

An idle 32-vCPU AMD EPYC VM, three alternating runs. CPU is µs for an input.

    bodylab bench --seed 1 --losses 0 --cores 16 --bodies 60 --warmup 2s --duration 3s

Each row adds to the one above, and has no other change. The machine drifts by a tenth, for hosts and client alike, so the last column is the steadier one.

| Build | Hosts | Client | Client, as a share of the hosts |
|---|---|---|---|
| Before (`361a1c0`) | 14.6, 14.9, 14.9 | 3.3, 3.3, 3.3 | 23, 22, 22% |
| One operation, one receipt, binary acknowledgements (`3831a56`) | 14.5, 14.3, 12.6 | 3.3, 3.2, 3.0 | 23, 22, 24% |
| The lab works a batch at a time (`36cdffa`), and Go values are bound by offsets (`75af867`) | 14.4, 15.3, 17.0 | 3.1, 3.2, 3.5 | 22, 21, 21% |
| A sender's state lies together, and credit waits for the next wave (`39a7188`) | 13.3, 14.7, 15.8 | 2.6, 2.9, 3.1 | 20, 20, 20% |

p99 was 38 to 41 ms in all. The costs: a sender is about 500 bytes larger, and its credit may wait a tenth of a second if a promised `Dispatch` never comes.
A value given to `Send` is copied once, to have an address. When the gateway's window is full every wave is cut, so an overloaded host gains nothing.

**The wrong guess** was that bookkeeping costs by the object. It costs by the cache line. A wave comes to a Body every 24 ms, and finds that Body's
memory in no cache. The operations, tickets and waiters that went were fresh memory, which is cheap. What remains is each path's lasting state: its
sender on four ledgers, its stream, its feed, its subscription, and its lane and fold in the checker. One receipt removes none of those.

## The peak

One Body's rate is bound by the leader's loop, whose turns fill 95% of the time in a flood. Nearly half of that was copying and allocating.

    bodylab bench --seed 1 --losses 0 --cores 16 --dir /dev/shm --warmup 2s --duration 4s --rate 2400000

The search is the same with `--duration 0 --peak --peak-step 1s --rate 1100000`. Another run had the other 16 cores.

| Build | Millions saved, of 15.6 offered | Peak, millions a second |
|---|---|---|
| Before (`bc62aae`); the first run waited for its cores | 6.5, 8.4, 9.6 | 0.89, 1.38, 1.65 |
| The leader keeps its large entries, and does not unpack them (`ffeb47b`), with the three trials below | 10.9, 11.1, 11.4 | 1.65, 1.65, 1.79 |

Unpacking was 11% of the loop. The leader now holds each large entry twice until it is saved, which credit bounds.

Large records are also joined into their entry off the loop, and an entry closes before it grows too large to compress (`571e3a3`). At `9a33407`, of 14.5 million offered:

| | Millions saved | Peak |
|---|---|---|
| Without | 9.7, 10.7, 9.6 | 1.51, 1.93, 1.79 |
| With | 10.5, 10.9, 10.5 | 1.79, 1.79, 1.93 |

That is within the noise, though each pair favours it in values saved. These steps last one second, which flatters a peak.

## Other shapes

`bodylab wide --only cli,http,go --factor 0.5` compared `361a1c0` with the first four changes, three times, beside a flood. The ranges overlapped in 16 rows of 17,
though most medians were a little higher afterwards. `recv` of 16 KiB values took 184 to 232 ms against 141 to 162. Eight more alternating runs of the commands, on a loaded machine,
did not repeat that: 191 to 302 ms against 193 to 296. These jobs have one sender, so they had nothing to gain.

A test of the new session found an old fault. A host that had forgotten a type refused the values, where it meant to have the type named again.

## What failed

| Trial | Result |
|---|---|
| Reading ahead all the senders, receivers and checks of the last wave (`a7eff4b`), a Zipf table that fits the cache (`c10456f`), and a ledger that finds recent senders without its map (`4b9a845`). `553ff14` takes them back. | Client 2.8, 2.7, 2.2 against 2.5, 3.4, 2.2; hosts 14.4, 13.2, 10.4 against 11.0, 16.5, 10.1. The last pair had the machine to itself. In the profile the time moved to the reads, and to the next cold line. |
| A walk over values that also reads 1 KiB ahead. Not committed. | 12.5 ns a cold value against 10.2, on a loaded machine. |
| One thread for the lab's process. Not committed. | Client 2.9 against 4.0, run together on a loaded machine, but p99 doubled. It would also tune the meter, and not the product. |

## What is left

Shares with 60 Bodies at `9a33407`, on a loaded machine. On the hosts, both ends together are now about 12%, apart from their system calls.

| Hosts | Share | Client's process | Share |
|---|---|---|---|
| System calls | 13% | The checker, of which replaying folds is 11 | 20% |
| The runner, with its feeds | 14% | The generator | 7% |
| Applying, on three replicas | 12% | `Queue`, of which encoding is 3 | 15% |
| Allocating and collecting | 9% | Receipts, deliveries and callbacks | 22% |
| Go's scheduler and new stacks | 7% | Gathering the wave, TLS and system calls | 23% |
| Checking a wave, the gateway and the leader's entrance | 5% | Go's scheduler and collector | 10% |
| Feeds, deliveries and receipts | 5% | | |

No function of ours is above 5%. The same client takes 0.8 µs in a flood, so two thirds of its 2.2 are cold caches and wake-ups.
In a flood the leader's loop is left with the runner (37%), applying (15%), judging (12%) and copying to feeds and followers (16%). The next step there is to run
the leader's own runner beside its loop.

