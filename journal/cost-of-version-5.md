# What the fixes of version 5 cost

Several fixes touch every value or message: [order at gates](bugs/stuck-value-overtaken-before-a-gate.md), [the times of queued messages](bugs/broker-queues-have-no-time.md), the broker's reserve, and the check of each direct write.
**Together they cost no CPU time that these runs can show.** The median latency of the `mixed` program was higher in each of three pairs, and that through a gate in two. They were not timed one by one.

The two builds took turns, three times each, on an otherwise idle VM with 32 cores of an AMD EPYC. Every run is given, in its order.

| Figure | `776ca872` | `fec2754b` |
|---|---|---|
| `reference`: p50, ms | 2.50, 2.62, 4.22 | 2.65, 2.65, 3.07 |
| p99, ms | 5.18, 6.08, 7.81 | 5.50, 6.46, 6.85 |
| CPU an input, µs | 147, 159, 115 | 150, 141, 123 |
| `mixed`: p50, ms | 4.61, 6.59, 4.61 | 5.89, 7.36, 4.93 |
| p99, ms | 8.70, 12.5, 9.09 | 12.3, 12.7, 8.83 |
| CPU an input, µs | 185, 151, 186 | 181, 150, 214 |
| MQTT, from device to device: p50, ms | 4.09, 4.06, 3.52 | 3.39, 3.87, 3.39 |
| p99, ms | 13.2, 12.3, 8.70 | 7.87, 10.8, 7.87 |
| CPU a message, µs | 248, 253, 248 | 244, 248, 241 |

The programs ran at 5,000 inputs a second, by `bodylab bench --seed 1 --shape SHAPE --losses 0 --duration 5s`. MQTT ran by `go run ./devices --rates 5000`, in `bench`.

A gate now asks the leader before each batch. To time that, `bodyline up` ran one gate, by a variable, on a host with `sensor`. Then 500 values went from `send` to `recv`, one at a time.

| Figure | `776ca872` | `287609d8` |
|---|---|---|
| p50, ms | 1.44, 1.80, 1.57 | 1.92, 1.38, 1.99 |
| p99, ms | 2.90, 2.86, 2.75 | 2.95, 2.46, 3.20 |

That was on loopback. On a real network, a gate that is not beside the leader adds a round trip.

Not timed are the peak, webhooks, workers, and history queries, which now use one core.

## The later fixes

**The `mixed` program's latency rose by about 3 ms.** The likely cause is [the order at joins that a path goes round](bugs/join-and-bypass-swap.md), since such a join asks the leader before each batch. That was not timed by itself.
[The log's end marks](bugs/garbled-header-is-not-torn.md) add a sector to each direct write, and a small append was slower in each pair. The method and the kind of machine were the same.

| Figure | `5a251886` | `07621e87` |
|---|---|---|
| `reference`: p50, ms | 2.11, 2.11, 2.21 | 2.05, 2.37, 2.27 |
| p99, ms | 4.35, 4.29, 4.61 | 4.22, 5.25, 4.09 |
| CPU an input, µs | 122, 118, 119 | 119, 138, 125 |
| `mixed`: p50, ms | 4.22, 4.42, 4.16 | 7.55, 7.36, 7.36 |
| p99, ms | 7.23, 8.06, 7.04 | 13.1, 12.8, 12.8 |
| CPU an input, µs | 158, 184, 161 | 180, 164, 173 |
| An append of 300 bytes, in the store's `BenchmarkPaced`: p50, ms | 0.21, 0.27, 0.25 | 0.24, 0.29, 0.28 |

MQTT's latency and the peak were not measured.

## The fixes to gates, ages and zones

These added a birth to each origin, turns within a log entry, and a wait for local timers in front of a gate. Their cost is within the spread of the runs, though the last run of the new code was the worst in every row. The method was the same.

| Figure | `ddc003c0` | `b0cd97dc` |
|---|---|---|
| `reference`: p50, ms | 2.02, 2.11, 2.14 | 2.14, 2.11, 2.33 |
| p99, ms | 3.55, 3.94, 3.87 | 3.94, 3.84, 4.67 |
| CPU an input, µs | 110, 118, 116 | 113, 118, 131 |
| `mixed`: p50, ms | 7.23, 7.42, 7.29 | 7.23, 7.36, 7.55 |
| p99, ms | 12.7, 13.1, 12.5 | 12.5, 12.7, 13.3 |
| CPU an input, µs | 159, 176, 165 | 162, 171, 179 |
| MQTT at 5,000 messages a second: p50, ms | 2.65, 2.88, 2.85 | 2.78, 2.75, 3.01 |

The peak was not timed, and nor was an `mqtt_in` that feeds two outputs, whose order changed after `b0cd97dc`.

## The fixes to ties, late messages and retained messages

These keep fuller origins in front of gates and sibling outputs, and date each MQTT message at its host. The ranges of the runs overlap, or at least touch, in every row. `mixed` may be 0.2 ms slower. The method was the same.

| Figure | `a68050ff` | `6c14dc78` |
|---|---|---|
| `reference`: p50, ms | 1.98, 2.11, 2.30 | 2.27, 2.33, 2.08 |
| p99, ms | 3.84, 3.94, 4.93 | 4.42, 4.06, 3.58 |
| CPU an input, µs | 108, 118, 129 | 124, 130, 112 |
| `mixed`: p50, ms | 6.97, 7.04, 7.17 | 7.17, 7.29, 7.29 |
| p99, ms | 12.0, 12.3, 12.5 | 12.4, 12.9, 12.7 |
| CPU an input, µs | 153, 153, 175 | 170, 170, 166 |
| MQTT at 5,000 messages a second: p50, ms | 2.72, 2.88, 2.88 | 2.59, 2.81, 2.78 |

The peak was not timed.
