# Where to gather work into rounds

**Work is gathered where values enter, as waves, and an entry waits for the steps that are on their way.**
The fixed gap and the hosts' rests were replaced by [the rebuilt round](rounds.md), in which the gap follows load.

## The problem

The baseline ran a round as soon as there was anything to do. At 5,000 inputs a second it took
1,036 µs of CPU for each input and wrote 8.7 KB for each 64 bytes. The leader's profile was 41%
system calls and 8% futexes; the program's own expressions were under 3%. One trip through the
Body, about ten messages and three syncs, costs a millisecond of CPU whether it carries one value or
a hundred.

## Options

| Where to wait | For | Against |
|---|---|---|
| Nowhere | least latency on an idle machine | cost as above; syncs queue behind each other, so p99 is *worse* |
| In every host's loop | needs nothing from clients | a value waits at each of its five or six hops |
| Once, where values enter | one wait per value; the wave then stays together by itself | only the Go client and the command take part |
| In the leader, before it commits | costs no latency, if it waits only for steps that are on their way | the sender's receipt is a little later |

The last two are used for a single Body, and the second when one host serves many busy Bodies,
since only the host can make their rounds and syncs coincide.

- **Waves** (`client/wave.go`). A value sent alone never waits. A client that streams rests between
  writes: a quarter of the time that a save takes, and at least what the host asks for, which is 1 ms
  on a large machine and 6 ms on two cores.
- **One commit a wave** (`leader.proposeIfRipe`). The entry stays open while a runner is working on
  values in it, and closes when something reaches an outbox, or after 5 ms ([since made 50](log-path.md)).
- **A common beat** (`host/schedule/pace.go`). Each busy Body past the first lengthens the host's round, up to 8 ms.

## Numbers

Three alternating runs at commit `b070391`, idle 32-core machine, 5,000 inputs a second; medians.
Each variant is one edit: `WaveGap` returning 0, or `proposeIfRipe` always proposing.

| | p50 / p99 ms | CPU µs | Bytes written | On 2 cores: p50 / p99 | CPU µs | Bytes written |
|---|---|---|---|---|---|---|
| Baseline (six runs; Pebble log, work spread) | 3.3 / 6.3 | 1,036 | 8,668 | 8.3 / 22.4 | 353 | 4,050 |
| No least gap between waves | 2.4 / 4.1 | 511 | 4,691 | 2.5 / 9.3 | 310 | 4,361 |
| No holding of entries | 2.8 / 5.1 | 567 | 5,867 | 6.0 / 12.3 | 189 | 3,204 |
| **Both** | 2.6 / 4.6 | 454 | 4,007 | 5.4 / 10.2 | 157 | 2,816 |

In home conditions the three were alike, at a p99 of 18 to 19 ms: a 4 ms sync does its own gathering.

On two cores the gap halves the CPU for 3 ms of median latency and hardly any p99, which is the
right trade for a small board. On 32 cores it buys only a tenth, for half a millisecond.

## Wrong guesses

- That fewer threads would save the futexes. `GOMAXPROCS=1` took the hosts from 293 to 248 µs on an
  8-core machine and raised p99.9 from 4.2 to 7.2 ms; 2 changed nothing.
- That the collector did not matter with so small a heap. It mattered *because* the heap is small:
  `GOGC=400` saved a quarter of the CPU in one run, for 11 MiB. Hosts now pace it themselves (`remaining-costs.md`).
- That a gap could be any length. Go rounds sleeps up to whole milliseconds, so asking for 1.25 ms
  gave about 2. Waves are now timed by a `timerfd`.
