# What the fixes of version 7 cost one house

They cost about 2% more CPU and 12 MiB of memory, and the highest rate is the same. One early reading on three busy cores had that a quarter lower, which a quiet machine did not confirm.

`bodylab house --seed 8811 --dir /dev/shm` ran on four cores of a quiet 32-vCPU AMD EPYC VM, with `78350ae1` and `3977076c` in turn. The steady part had 5,000 events a second for 8 s, and the search for the highest rate had steps of 2 s.

| | `78350ae1` | `3977076c` |
|---|---|---|
| Median, ms | 2.9; 3.3; 3.0 | 3.0; 3.3; 3.1 |
| p99, ms | 11.8; 15.0; 12.2 | 16.6; 20.7; 11.9 |
| Timers' p99, ms | 7.9; 10.1; 7.6 | 11.0; 11.8; 10.2 |
| CPU for an event, µs | 237; 255; 241 | 241; 260; 246 |
| Largest host's peak, MiB | 78; 75; 77 | 87; 88; 90 |
| Median at 15,000 a second, ms | 3.9; 4.4; 5.4 | 6.7; 6.0; 6.5 |
| Highest rate | 24,375; 26,250; 22,500 | 24,375; 22,500; 24,375 |

The p99 was worse in two pairs of three, and the timers' in all. We have not traced that to one fix. The likeliest are those that date each MQTT message in milliseconds and hold a command behind unacknowledged bytes, since this house has expiries.
