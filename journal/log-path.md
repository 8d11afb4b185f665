# What the log costs for each input

**The leader compresses each entry once, replicas append state changes without indexing them, and acknowledgements wait for another record's commit.**
Batches for followers that no commit waits for, turned down here, came with [the rebuilt round](rounds.md).

## The problem

With many Bodies at full rate an input took 39 µs, against a target of 20, and one that came alone took nearly 7 ms.
Profiles of `bodylab fleet --scenario calm` showed that the program was a sixth of the hosts' time. The rest carried and
stored the log, and collected the garbage of doing so. Times on this page are from a shared machine, and are rough;
the bytes are exact.

| At full rate, 36 Bodies in 9 processes | Share of the hosts' CPU | Why |
|---|---|---|
| Collector | 17% | 2.7 KB were allocated for each input. Over a quarter was write buffers, which every heartbeat dropped and the next wave grew again. |
| Sockets, TLS and the log's writes | 19% | An entry holds a value once for each host on its path, and every replica is sent all of that and writes it. |
| Applying state changes | 7% | Each replica put each change in a map that was cold, and that it would never read. |
| Checkpoints and compaction | 5% | Every 4 MiB of log rewrote the same few thousand keys. |
| Acknowledgements | 2% | 125 JSON records a second for each Body, each parsed six times or more. |

## What was built

- **Entries are compressed**, once, by the leader, with S2, which Pebble had brought in already. The repeats are most of an entry.
  A replica unpacks into a borrowed buffer, and copies out only the values that the entry itself did not consume.
  Bounds on bytes of log are also bounds on memory, so an entry is padded to an eighth of its size, and checkpoints count it unpacked.
- **State changes are appended** to a list of bytes (`ledger/overlay.go`). The first read after a write indexes it, and on most replicas
  none comes. A checkpoint that would have little to write waits four times as long.
- **Buffers are shared** by the whole process (`wire/buffers.go`).
- **Acknowledgements linger.** A client sends one a second for each output, or every 32 KiB, and the leader keeps it until some other
  record needs a commit, for up to 2 s. News of a commit waits as long for the next entry, where it waited 20 ms.
- **An entry waits 50 ms for its steps**, where it waited 5. On a busy host each hop took longer than that, so one value
  took up to three commits, and its repeats were in different entries, where compression could not find them.

Commit `bad3307` is the last without these, apart from the buffers.

| | Before | After |
|---|---|---|
| Full rate: bytes written for an input, by all replicas | 996 | 439 |
| Full rate: the hosts' CPU for an input, µs | 33 | 25 |
| Full rate: allocated in all by five hosts, GB | 7.4 | 4.0 |
| 300 quiet Bodies: bytes written for an input | 30,000 | 24,000 |
| 300 quiet Bodies: CPU for an input, ms | 6.9 | 6.1 |
| 300 quiet Bodies: median latency, ms | 12.3 | 5.3 |

The price is that a reader which crashes without keeping its place can see three seconds of values again, where it saw
a fifth of a second, and that a sender's receipt can wait 50 ms for a slow component.

## Options not taken

- **Steps that name a value instead of repeating it** remove the same repeats only when a component passes a value on unchanged.
  Compression also finds a record with one field changed. Naming is used for [large values](large-values.md), where finding repeats by search would be slow.
- **Compressing each connection** would save the same bytes on the wire, but once for each follower, and nothing on disk.
- **Sending entries at once to only a bare majority** would save about a quarter of a lone input's wake-ups. An [earlier trial](remaining-costs.md)
  showed what it does to p99, which ranks higher.

## A wrong guess

Acknowledgements were expected to be half the cost of a lone input, since each took a commit of its own. With them gone, an
input takes 3.9 syncs, about one for each replica, and the CPU fell only by a ninth. Counting system calls showed why: each input still causes about 170
context switches, most of them the Go scheduler waking and parking threads, and its monitor polling while a sync is under way.
