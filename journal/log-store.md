# The log store: Pebble or a segment log

**The log is our own segment files, shared by all the Bodies of a host. Pebble keeps only state.**
A commit has since become [one direct write](rounds.md), where the system allows.

## The problem

Every saved value waits for a log sync on a majority of hosts, so the log store is in the p99, the CPU per input and the
flash wear of every Body. A log is appended to, trimmed seconds later and almost never read. An LSM tree sorts it, writes
it again as tables and compacts those, for nothing. But Pebble was needed for state anyway, and a log of our own has to
get recovery right.

So both were built behind one interface, with the same group commit, and both face the same tests.

## Numbers

`CGO_ENABLED=0 GOMAXPROCS=4 go test ./internal/host/store -run '^$' -bench .`, on a 32-vCPU AMD EPYC VM with ext4 on a virtio
disk. Medians of three runs that alternated the engines: 2 s for each paced cell and 0.5 s for each flood, after 64 MiB
of warm-up. The machine was busy with other work (load 6 to 15), so the times are rough. Each append has one entry and
200 bytes of metadata, and logs are trimmed as checkpoints would. Cells are **Pebble / segments**.

Paced: 5,000 appends a second in bursts of five, or 200 a second at 256 KiB. Latency is from `Append` to its callback.
CPU includes the pacing. Bytes are those written to files, per byte of entry.

| Entry, logs | p50 ms | p99 ms | CPU µs per append | Bytes written |
|---|---|---|---|---|
| 300 B, 1 | 0.30 / 0.23 | 0.89 / 0.47 | 62 / 45 | 2.7 / 1.9 |
| 300 B, 60 | 0.28 / 0.25 | 0.57 / 0.51 | 60 / 51 | 3.4 / 1.9 |
| 4 KiB, 1 | 0.30 / 0.22 | 1.4 / 0.58 | 161 / 45 | 4.6 / 1.1 |
| 4 KiB, 60 | 0.42 / 0.24 | 2.2 / 0.51 | 183 / 49 | 4.7 / 1.1 |
| 256 KiB, 1 | 0.82 / 0.79 | 2.5 / 1.3 | 3,930 / 775 | 4.4 / 1.0 |
| 256 KiB, 60 | 0.87 / 0.80 | 3.5 / 1.4 | 5,180 / 775 | 6.1 / 1.0 |

The worst p99 of those runs was 5.5 ms for Pebble and 1.6 ms for segments. In an earlier run, the first two cells gave
14 and 11 ms, one for each engine, which looks like other traffic on the disk.

Flood: 64 appends in flight.

| Entry, logs | MB/s | CPU µs per append |
|---|---|---|
| 300 B, 1 | 61 / 69 | 7.3 / 4.2 |
| 300 B, 60 | 55 / 60 | 8.7 / 5.0 |
| 4 KiB, 1 | 187 / 415 | 49 / 8.4 |
| 4 KiB, 60 | 153 / 500 | 58 / 7.3 |
| 256 KiB, 1 | 312 / 1,265 | 1,745 / 112 |
| 256 KiB, 60 | 248 / 1,223 | 2,179 / 115 |

A whole store, with its state database:

| | Pebble | Segments |
|---|---|---|
| Heap after a paced run, MiB | 6.7 to 9.7 | 2.2 to 2.7 |
| Idle: heap, MiB; goroutines | 4.5; 6 | 2.5; 3 |
| Idle: CPU, µs a second | 19 | 23 |
| Files of a nearly empty store, KiB | 11 | 68 |
| Appending 1 GiB without trimming (one run) | 13.5 s, 4.7 GiB written | 4.1 s, 1.0 GiB written |
| Opening and loading that, from the page cache | 0.89 s | 0.30 s |
| Left 4 s after trimming nearly all of it | 1.0 GiB | 31 MiB |

## Conclusion

With 300-byte entries the two are close, because the sync is most of the cost. In the paced runs from 4 KiB up,
the segment log takes under a third of the CPU, writes under a quarter of the bytes and has about half the p99
or less. It also frees space without waiting for more writes. It costs 970 lines, against 135. 
In a whole Body at 5,000 inputs a second (three alternating runs on an idle 32-core machine, at commit `b070391`):

| Pebble / segments | p50 ms | p99 ms | CPU µs per input | Bytes written per input |
|---|---|---|---|---|
| Loopback | 2.94 / 2.62 | 5.06 / 4.61 | 490 / 454 | 3,793 / 4,007 |
| Loopback, 2 cores | 5.82 / 5.38 | 12.4 / 10.2 | 178 / 157 | 2,251 / 2,816 |
| Home conditions | 15.4 / 14.6 | 21.0 / 18.7 | 271 / 267 | 2,376 / 2,927 |

So the gain there is about a tenth, and in runs this short the segment log writes *more*, probably because it is still
filling new segments with zeros. Recovery from a kill did not differ. Segments won on the large entries, the memory and
the prompt return of space. The Pebble log has left the tree; commit `b070391` has both.
