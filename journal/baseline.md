# The baseline

**Gains are measured against the tag `baseline`.**
This is the record of that version; [performance](../docs/performance.md) has today's figures.

The tag `baseline` is commit `bc550b5bc3e1faa7fc5ad3bd1ed32596fe0a8335`: the first version that ran the reference
workload from end to end, before any tuning. It already runs components ahead of the commit, its log store is Pebble,
and it does no pacing: a host starts a round as soon as there is work.

## How it was measured

An otherwise idle virtual machine: 32 vCPUs of an AMD EPYC, Linux 6.18, ext4 on one virtio disk that all five hosts
share, Go 1.26.8. The five commands below were run in turn, six times over, each with a fresh seed and fresh hosts.
Every output was checked, and no run had a violation.

    go build -o bin/ ./cmd/bodyline ./cmd/bodylab
    bench() { bin/bodylab bench --binary bin/bodyline --json --warmup 1s "$@"; }
    bench --losses 2 --kinds kill --rest 1s --duration 8s
    bench --losses 0 --duration 8s --conditions home
    bench --losses 0 --duration 5s --cores 2
    bench --losses 2 --kinds pause --rest 5s --duration 0
    bench --losses 0 --duration 0 --peak --rate 100000 --peak-step 2s

The runs are short, so the tails and the memory are lower bounds, and the peak is an upper bound.

## Steady load

5,000 inputs a second. Each cell is the median of the six runs, with the worst in brackets. No input was refused and
there was no replan.

| | Loopback, 32 cores | Home conditions, 32 cores | Loopback, 2 cores |
|---|---|---|---|
| p50, ms | 3.33 (3.42) | 16.6 (16.9) | 8.26 (9.60) |
| p99, ms | 6.30 (6.59) | 23.9 (25.9) | 22.4 (28.7) |
| p99.9, ms | 8.03 (10.5) | 28.0 (28.9) | 31.1 (42.5) |
| CPU per input, hosts and client, µs | 1,036 (1,052) | 981 (995) | 353 (359) |
| The client's part of that, µs | 131 (133) | 114 (117) | 64 (66) |
| Bytes written per input, all hosts | 8,668 (9,117) | 3,640 (3,670) | 4,050 (4,351) |
| RSS of a host with storage, MiB | 54 (56) | 55 (56) | 51 (52) |
| RSS of a host without, MiB | 44 (44) | 44 (45) | 41 (47) |

## Recovery

On loopback at 5,000 inputs a second. There were 12 losses of each kind, 6 of the leader and 6 of another host that
ran components. No input was lost or refused.

| Loss | Median | Worst | Median, leader | Median, another | Slowest delivery on its return, median (worst) |
|---|---|---|---|---|---|
| SIGKILL | 56 ms | 80 ms | 60 ms | 50 ms | 14 ms (21) |
| SIGSTOP | 308 ms | 344 ms | 330 ms | 288 ms | 13 ms (18) |

## Peak

The median was 187,500 inputs a second, with a range of 175,000 to 200,000. At 100,000 a second, p99 was 20 to 29 ms.
Offered twice its peak, it saved a median of 90% of the peak (worst 88%). No step caused a replan.

## What stands out

- Cost follows what is available more than what is asked. With 32 cores, 5,000 inputs a second keep five of them busy;
  with 2, they nearly fill both.
- An input of 64 bytes causes 8.7 KB of writes, and less than half of that when syncs are slow or cores are few. That
  suggests many small rounds, each paying for whole pages; rounds were not counted here.
