# The outside audit, and the last sweep

**Decision.** The promises are checked by a recorder and checker that share no code with the product, written from the manual alone, on separate machines.
At `1919ef0`, promises 1, 2, 3 and 5 held, and promise 4 was missed twice at a distance. `docs/promises.md` lists the misses.

## Method

11 Bodies of 3 or 5 hosts on 52 VMs, for 240 s with 235 faults: kills, pauses, cuts, power cuts, and full, empty and old disks, with overload, live edits, effects and values of 16 MiB.
Each round ran once, with the same seeds. The checker caught 11 of 11 doctored records. A recovery is the longest wait from a value being due to its delivery at the client.

| At `1919ef0`: median; worst, in seconds | Kills | Pauses | Cuts |
|---|---|---|---|
| Fast network | 0.09; 0.17 | 0.11; 0.71 | 0.42; 0.69 |
| Overload | 0.20; 1.09 | 0.32; 0.51 | |
| 16 MiB values at 80 Mbit/s, a leader lost every 6 s | 0.48; 1.12 | 1.26; 2.02 | |
| The same at 20 Mbit/s | 1.19; 3.08 | 2.10; 3.24 | |
| Round trips of 200 ms with 100 ms of jitter | 2.44; 2.88 | 2.93; 4.06 | 4.07; 4.31 |

All 923,242 saved values arrived once and in order.

## What it found

| Case | `180ef98` | `1919ef0` | |
|---|---|---|---|
| At 200 ms, the client's host is cut off from its peers | 11.6 to 14.8 s | 4.3 s | [Fixed](client-connection.md). The simulator missed it, since its clients' search for a host is a stand-in. |
| At 200 ms, one link is cut | 7.0 s | 2.0 s | Fixed with it. |
| At 20 Mbit/s, a holder returns just before the next loss | 5.3 and 5.9 s | 3.3 s | Did not recur; no fix is known. |
| At 200 ms, four hosts are joined only through the fifth | 4.9 s | **5.6 s** | Open. The plan was live after 3.3 s. |
| At 200 ms, a split with no majority heals | 4.8 s | **6.6 s** | Open. The plan was live after 3.1 s. |

Between the rounds the checker stopped calling an effect's queued backlog missing. Effects at 200 ms were therefore checked on only the first 4 to 10% of their values.
It did not cover real reboots, wrong clocks, packet loss, slow disks, MQTT, WebAssembly or access rules.

## Seeds 1 to 100,000

At `1919ef0`, without the stories in `internal/lab/sim/pending.go`, 24 fail, and none by a lost, repeated or wrong value or a fork:

1035 3031 3088 8772 10937 14737 29939 34667 38784 40732 41370 46999 48908 57716 67944 68428 74619 75090 77737 79967 80923 85408 98304 99671

In 67944 a host claims a majority 5.3 s after losing it. In 14737 `disks-fill-deploy` never sees a refusal. The rest recover in 5.05 to 5.6 s. None is traced.
