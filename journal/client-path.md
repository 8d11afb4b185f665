# The client's path: waves from the caller to the checker

**The wave is the client's unit.** A program queues Go values and dispatches them with one write, on its own goroutine. Frames that arrive
together share one buffer and one lock, and a reader takes a chunk at a time. On the host, the process's loop reads the socket, runs the
Body and writes the answer. The rules for outcomes are in `client/pipeline`, which has no I/O, and the simulator runs them.

## The problem

The client, the generator and the checker cost 35 µs an input at 5,000 a second, and 7 µs with 60 Bodies. The first figure was wake-ups: the
generator woke for every input, then woke the writer, which slept out a gap. The second was a flat profile with no function above 5%: JSON written
and parsed twice, four locks for each value, and maps in the checker, all with cold caches.

## What changed, and what each gains

CPU is µs for each input, of the client's process. Idle 32-vCPU VM, three alternating runs of `bodylab bench --losses 0 --seed 1 --duration 2s`.

| | `0f85948` | `4d4c45d`, `--as-json` | `4d4c45d` |
|---|---|---|---|
| `--cores 2` | 37.1, 33.9, 35.0 | 44.9, 44.4, 49.6 | 13.4, 16.8, 18.6 |
| `--bodies 60 --cores 16` | 6.9, 6.9, 8.0 | | 3.3, 3.0, 3.5 |
| `--rate 2000000`, files in memory | | | 0.9, 0.9, 0.9 |

Hosts changed between these commits too. On two cores they now ask for a wave every 2 ms, where it was 6. That is why a value at a time,
as text, costs more than it did. At 2 million a second the client kept its schedule, and the hosts saved 1.4 million.

These were single runs on a loaded machine, one commit apart, on two cores with waves of 6 ms:

| Change | Before | After |
|---|---|---|
| `Queue`, `Dispatch` and `Decode`, with a generator that wakes once a wave: the client | 36.3 | 13.3 |
| The same: the hosts, which get fewer and whole waves | 88.4 | 79.2 |
| The host's session on the loop, and acknowledgements without a goroutine: the hosts | 79.2 | 71.9 |

Not timed apart: a batch names its type once for each connection, batches reuse their buffers, and a fold's state in the checker is an array.

- **Go values skip JSON** (`value/bind.go`). A Go type is bound to a type once. Whatever is out of the ordinary falls back to `encoding/json`, so
  results and errors are the same, and a test holds the two against each other. Generated code would be quicker, but asks a step of every user.
- **`Dispatch` says when the next wave may leave**, and the generator sleeps until then. Values wait with it and not in the client, and the wait
  still counts from their scheduled time. A callback that holds the wave open was the other design; a `Send` that waits for room inside it would deadlock.
- **A cork beneath TLS** lets any goroutine write without waiting. Only a remainder, or a large wave, wakes a writer.
- **Waves leave on a grid of the calendar clock**, at the host's gap. The client's own rest of a quarter of a save only added latency.

**A wrong turn.** At first `Dispatch` also respected a rest that the writer had set. One early call then left its values to the writer, which
would win every later race, so each wave would wait twice. `Dispatch` now keeps only its own pace.

## What is left

On two cores a wave is two wake-ups and about nine system calls: a timer, a write, a read, a read that finds nothing, and the polls between.
A small fleet on a loaded machine cost the lab 2.4 µs an input. With 12 Bodies, `perf` gives the kernel 22%. The largest functions are making a value (4.7%), the checker's fold (4.0%), finding a receipt's
batch (3.5%) and the checker's lane (3.4%). Each is a cache miss: a wave brings about five values to each of 25 paths. So the cost follows
batches, and falls to 0.9 µs once they are long. One frame and one receipt for all of a wave's senders [removed little of it](sends.md).

## The real pipeline in the simulator

The stand-in kept four batches and had no credit, window or timeout. With the real one, the overload stories failed at once: a sender's own
queue holds up the values that follow a loss. Part of that was the simulator's, which left a host that was only slow and sent everything twice.
It now leaves only one that is paused or has no majority, as the client does. The search for a host, and readers, are still stand-ins.

## Refusals behind a value in doubt

Outcomes are promised in order, and a doubt can last the whole timeout. Giving refusals first would silently mislead a program that pairs outcomes
with values by position. Giving up on the doubt would leave values unknown that a receipt will decide. So the order stays, and `OnHeldBack` and
the standard error of `send` tell at once. Plain HTTP has no second channel, so a client asks for a line of another shape with `held_back=true`.

## A small value behind a large one

The page's 21 s were no queue. A tile rested for as long as its last value's bytes took at 128 KiB a second. It now takes only a large value's size.
A client's own connection still carries frames in order, so over a slow link, bulk should have a client of its own.

## Going wide

`bodylab wide --trees .,OLDER` builds each tree and alternates them. These are ms, with `--factor 0.5`, on the idle VM.

| Job | `1453994` | `92487a4` |
|---|---|---|
| `send`, 150,000 small | 371, 345, 342 | 188, 202, 192 |
| `recv`, the same | 385, 417, 366 | 549, 465, 400 |
| `send`, 1,000 of 16 KiB | 513, 626, 588 | 241, 284, 250 |
| `recv`, the same | 119, 166, 122 | 185, 202, 209 |
| `send`, 8 of 4 MiB | 1,346, 792, 790 | 317, 369, 304 |
| `recv`, the same | 699, 484, 322 | 531, 431, 312 |
| HTTP send and watch, 150,000 small | 488, 449, 416 | 217, 219, 278 |
| The same, 8 of 4 MiB | 784, 889, 746 | 406, 342, 454 |
| HTTP send, 50 requests in turn | 317, 335, 351 | 343, 354, 308 |
| Go client, there and back, 150,000 small | 292, 294, 326 | 172, 168, 146 |
| `deploy`, 1,003 components | 856, 483, 444 | 575, 733, 591 |
| A fifth host joins 32 MiB | 121, 114, 120 | 215, 216, 221 |
| All killed, until a value is read | 139, 131, 132 | 102, 114, 81 |

Lines now pass in groups, with outcomes as runs. Before, each took an allocation and a channel, and each HTTP request made a channel of 2 MB.
The hosts were still writing out the last `send` during `recv` of 16 KiB (40 to 96 MiB, against 1), and wrote 150 to 200 MiB during the join, against 8.

`recv` into a pipe is bound by handing over 16 KiB at a time and waiting for it to be read ([why](pipes.md)). It now prints the next batch meanwhile.
That was timed only on a loaded machine: 461, 606, 451 and 553 ms before, and 367, 433, 520 and 447 after, for 120,000 values.
So was MQTT, in and out: the hosts used 1.5 s of CPU for 5,000 small messages against 3.8 s, and 2.0 s for 100 of 256 KiB against 3.1 s.
