# Credit

**Decision.** Whoever sends may have unanswered what was lately answered in about 200 ms, on top of the path's quickest answer
(`core/credit`). That one rule sizes a line's sends, a runner's steps and each client's grant. An input also slows down while a
connection that it feeds holds more than half a second of work. Memory and disk room are shares that the host hands to each Body.
Past 1 MiB, a window grows [only to keep its path full](going-wide.md#slower-than-before).

Every figure is from one run on a shared VM with 20 to 30 of its 32 cores busy, and is rough. *The fleet* is

    bodylab fleet --seed 1 --bodies 40 --full 40 --hit 20 --rate R --processes 7 --tick 100ms --threads 2 --duration 10s

with the hosts on three cores and the lab on three others. It can do about 12,000 inputs a second for each Body.

## The collapse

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
| **As it stands**: horizon 200 ms | 25,000 | 18.0 | 2.7 s | 3.5 s |
| | 120,000 | 18.6 | 4.7 s | 6.4 s |
| | 10,000 | 14.4 of 15.5 | 1.9 s | 1.2 s |

No run of the second table left a value unknown or gave an untouched Body a plan. One Body of six components on three hosts, offered
twice its peak of 875,000 a second, saved 105% of it. At 2 million it was bound by the runner's CPU with credit and without; without,
values took 7.9 s, and with it 1.9 s. The window itself passes 200 MiB a second in `credit_test.go`, which is over 2 million small values.

## Choices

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

The horizon trades rate for recovery. Of 40 seeds of `overload-10`, 8 to 12 failed at 300 ms, 3 at 200 ms and 1 at 120 ms. The least backlog,
the backlog's time and the age at which the gate refuses made no difference there. Those were the wrong guesses: the waits were in long turns.

## What is left

- A saturated simulated host takes up to a second for a turn, so `strained-hosts`, `overload-2` and `overload-10` still fail a few seeds.
- Credit follows the majority, so a holder outside it could fall behind without bound. [The leader now waits for it](simulator.md#sweeps-of-the-rebuilt-core).
- Raft's 8 MiB in flight to each follower does not follow the share of memory. A feed's window does, but not the time.
- At 10,000 a second, which the fleet can do on average, 5% of the values were refused for want of time.
- The share bounds buffers, not the heap. One Body at 800,000 values a second had hosts of 290 to 460 MiB.
