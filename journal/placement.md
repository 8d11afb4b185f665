# Locality or spreading, and where the leader goes

## The problem

The reference program has 25 alike paths, and two hosts can take either end of each. The first
planner broke such ties toward the less loaded host, and the founder stayed leader although it ran
nothing. A profile showed all five hosts awake in every round: the leader sent and received four
messages where one would do.

## Options

- **Spread:** ties go to the emptier host; the lead stays where it is.
- **Pack:** ties go to the busier host. The busiest holder campaigns first, and after a deploy a
  leader hands over to a holder that has more than twice its components.

Three alternating runs at commit `b070391`, idle 32-core machine, 5,000 inputs a second; medians.
Commit `f6d9e7d` is the last that spreads.

| | Loopback p99 ms; CPU µs | 2 cores: p99; CPU | Home conditions: p50 / p99; CPU | Recovery from a kill, home |
|---|---|---|---|---|
| Spread | 5.1; 622 | 14.5; 230 | 17.2 / 21.0; 352 | 58 to 68 ms |
| **Pack** | 4.6; 454 | 10.2; 157 | 14.6 / 18.7; 267 | 52 to 79 ms |

Packing saves a round trip and a third of the CPU, and lets the other hosts sleep. We had feared for
recovery, since losing the leader now also moves most components. It made no difference: a move
copies nothing, so moving 175 components takes as long as moving 12.

The price is peak rate, because one loop then leads and runs most of the program. A household is
three orders of magnitude below that peak, and pays for idle cores in watts.

## Why the lead moves only at a deploy

Moving it whenever another holder is busier would add a pause and a plan after most losses, and in
a storm each Body is allowed three plans. A deploy pauses the Body anyway. After a loss the order of
campaigning usually finds the right leader for free.
