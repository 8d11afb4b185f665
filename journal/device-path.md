# The cost of a device's message

**MQTT connections are read and written on the host's loop. A client's acknowledgements wait for a wave to join, and a crowded listener sends its waves 2 ms apart.**
That saved a fifth to a half of the CPU. Latency did not change beyond the noise, and [the targets for both are missed](../docs/performance.md#from-device-to-device).

## The problem

The broker had never been profiled. At 1,000 messages a second it took 1,150 to 1,550 µs for each, with 20 or more context switches, where a quarter of RabbitMQ's is about 500.

A lone message through a program, between two hosts that do not lead, needs this much:

| Part | Count | µs of CPU |
|---|---|---|
| The device's packet and its PUBACK; the answer and its PUBACK | 2 reads, 2 writes | 70 to 130, which is all of Mosquitto's |
| The wave up, the entry to one follower, its answer, and two batches down | 5 wake-ups, writes and reads | 75 to 250 |
| The log's write on two holders | 2 syncs | about 150 |
| The broker, the program, and judging three records four times | | about 20 when warm |

So the floor is 300 to 550 µs unless messages share commits, and about 60 when many do. `strace` showed one commit for each message, as designed. It also showed what the table lacks:
a hand-over to and from a goroutine at each of the four packets, and a sixth write and wake-up for the subscriber's PUBACK. In the profile, Go's monitor thread had 12% and its scheduler 17%, because an ordinary system call wakes the monitor.

## What each change gains by itself

Three hosts had six cores of a VM, and the load four others. Other work kept most of the machine's cores over half busy, and shared its disk. Equal runs differed by up to a third in CPU and twofold in p50,
so switches are the steadiest measure. Cells are two alternating runs of 1.5 or 2 s: µs of CPU for a message, and then its switches.

| Change | Rate | Without | With | |
|---|---|---|---|---|
| Sockets on the loop (`b818ff30`) | 100 | 2,743–2,975; 31–34 | 2,325–2,358; 16–17 | |
| | 1,000 | 1,227–1,318; 22–23 | 878–893; 8–10 | |
| | 5,000 | 365–418; 7 | 303–308; 2.9–3.7 | |
| | 20,000 | 117–126; 1.7–1.9 | 101–103; 1.0 | |
| Acknowledgements wait at the listener | 1,000 | 884–1,033; 7.9–9.0 | 780–794; 7.5–8.8 | At 100 and 5,000 it was lost in the noise |
| A crowd's waves on a grid of 2 ms | 5,000 | 367–378; 3.6–4.1 | 206–274; 2.2–2.4 | A message waits 1 ms more on average |
| A webhook lane's waves at most 1 ms apart | 20,000 | p99 of 819 and 1,376 ms | 13 and 240 ms | At 5,000, CPU rose from 445–465 to 513–571 |

**On the loop,** a reader is a coroutine, and a writer is a job that takes a goroutine only while the socket is full or a payload is large. The keep-alive's deadline moves only once it has passed.
WebSockets keep a goroutine for reading, since their library waits on locks of its own.

**An acknowledgement** waits up to 50 ms for a wave, but only while its connection has under an eighth of its Receive Maximum waiting, so a small window is never slowed. The broker then gives it 500 ms to find a commit, where it gave 50.
That gain was not timed. Its price is that a QoS 1 message which was acknowledged in the half second before a host's loss can come again. In a home whose messages are further apart than that, an acknowledgement
still costs a commit. A longer wait would end that, but would repeat older commands.

**A listener is crowded** when 800 events a second arrive while another is unanswered. A lone client that waits for each answer never counts, and a wave of 16 events leaves at once.

**A lane** took the gap that a busy host asks of streaming clients, which grows to 24 ms. Each of its devices waits for its answer, so that gap capped the rate.

On six loads drawn at random (118 to 1,727 a second, 152 to 1,255 bytes, 37 to 760 devices), CPU fell by 8 to 41%, and switches by about half. In one run of each, p50 was from 36% better to 21% worse.
p99 was worse in five of the six, by 3 to 31% and once twofold. We could not tell that from the noise, and it should be looked at on a quiet machine.

## What failed

The first three are in `e2cbd547`, each behind a variable, and were run with waiting acknowledgements. The last is in `ba883e38`.

| Design | CPU at 5,000 a second, µs | Why it lost |
|---|---|---|
| The broker takes no step while its last is unsaved, for up to 2 ms | 247–256, against 300–392 | p50 at 1,000 a second was 3.3–3.9 ms, against 2.2–2.3. Beside the grid it saved under a tenth. |
| It steps, but the entry stays open meanwhile | 263–286 with the grid, against 206–274 | It saved nothing, and p50 at 1,000 a second rose as much |
| A listener keeps one wave in flight | 253–296, against 300–392 | It delays a quiet home too, and the grid saved more |
| Raw system calls for webhooks' sockets | 445–465, against 417–443 | `net/http` hands each request between goroutines anyway |

We first took the second commit of an acknowledgement for the main waste. Under any steady load it already rode with the next message, and the cost was its wake-up of the leader.

The benchmark first gave worst gaps of 0.11 s after a kill and 2.1 s after a pause. Those were its own retry waits: a device whose idle connection had died stayed at the next node, and was counted as another node's.

## What is left

At 1,000 a second the profile is flat. Members' rounds are 33% of the hosts' time, writing to peers 15%, sleeping and waking 15%, the log's write 11%, writing to devices 8% and reading peers 7%.
The broker's own rules are 4%, the program 5%, and allocation 4%, of some 25 KB a message. The same code costs about 60 µs a message at 30,000 a second, so the rest is a commit's fixed cost, on cold caches.

- **Latency** is four hops and a sync. A listener on a follower could obey the orders in an entry that it has saved, since with the leader's copy that is a majority of three. That would save two hops, but the leader would have to sync first.
- **The rate** is that of a closed loop: 200 messages in flight make 40,000 a second only if each is acknowledged within 5 ms. The hosts were then under a third busy, and waiting for cores and for the disk.
- **Webhooks** spend 40% of their time in `net/http` and the handler, and 18% in Go's scheduler.
- **Bursts** did not change beyond the noise. The leads for them are in [the broker's entry](broker.md#not-built-yet).

## On a quiet machine

The tuning was done on a busy VM. Afterwards `ceb147f8`, from before it, and `64583b14` took three turns on six cores of a quiet one. Cells are medians, and the random loads are seeds 11 and 12.

| Figure | Before | After |
|---|---|---|
| CPU a message at 100, 1,000 and 5,000 a second, µs | 2,481; 1,306; 592 | 1,477; 844; 265 |
| p99 at those rates, ms | 3.6; 4.0; 6.0 | 2.9; 3.6; 6.1 |
| Highest rate held | 35,000 | 35,000 |
| 58 a second of 103 bytes: CPU; p99 | 2,486; 2.5 | 1,987; 2.7 |
| 1,760 a second of 52 bytes: CPU; p99 | 1,105; 4.3 | 816; 4.8 |

So the CPU gain holds, and the highest rate did not move. On the random loads p99 was higher in all six pairs of runs, by 0.2 to 1.4 ms. The cause was not traced.

These were the figures beside every peer on the busy VM.

Three nodes and the load shared six cores of a VM at raised priority, at commit `040e39fe`. Other work kept most of its cores over half busy, and shared its disk. Equal runs differed twofold in latency and rate, so trust only the ratios.
The systems took three turns, of 2 s at each rate, or 1.5 s in the search for the highest. Gaps are over 20 losses of each kind, half of them the leader's. The peers' gaps are one loss of the leader; theirs and the webhooks' were taken on four cores.

| Figure | Target | Bodyline | By webhook | RabbitMQ | NATS, synced | NATS | Mosquitto | |
|---|---|---|---|---|---|---|---|---|
| An acknowledgement means synced on a majority | | yes | yes | yes | yes | no | no | |
| 100 a second: p50; p99, ms | | 3.0; 12 | 2.5; 20 | 2.9; 12 | 6.0; 16 | 2.0; 9.1 | 0.38; 6.3 | |
| 1,000 a second | half RabbitMQ's | 2.2; 10 | 2.3; 20 | 2.9; 9.9 | 7.6; 26 | 1.8; 10 | 0.25; 6.7 | **missed** |
| 5,000 a second | | 4.8; 16 | 7.0; 25 | 6.6; 32 | 87; 418 | 2.0; 8.6 | 0.22; 6.1 | |
| 100 a second: CPU a message, µs | a quarter of RabbitMQ's | 2,017 | 3,092 | 6,007 | 8,524 | 7,769 | 128 | **missed**: 34% |
| 1,000 a second | the same | 750 | 1,303 | 2,016 | 2,259 | 2,484 | 68 | **missed**: 37% |
| 5,000 a second | the same | 241 | 496 | 726 | 495 | 720 | 47 | **missed**: 33% |
| The largest server at that rate, MiB | | 62 | 64 | 163 | 56 | 58 | 9 | |
| Highest rate held | twice NATS; 20,000 by webhook | 17,500 (15,000) | 15,000 (15,000) | 12,500 (11,250) | – | 22,500 (20,000) | – | **missed** |
| Gap for other hosts' clients, killed, ms | 100 | 22 (52) | 15 (31) | 207 | – | 7,312 | – | met |
| The same, silent | 200 | 72 (204) | 73 (228) | 10,533 | – | 8,524 | – | met at the median; **missed** at worst |

