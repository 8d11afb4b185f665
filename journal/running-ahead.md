# A commit per component, a commit per host, or running ahead

**Components run ahead of the commit, and only what leaves the Body waits for it.**
A lost step ends the epoch, so nothing needs undoing.

## The problem

A value passes eight components on at least two hosts. Each place where it waits for a commit costs
a round trip and a sync, so latency can grow with the depth of the program.

## The three designs

All three were built on the same code, behind one constant. Commit `b070391` has them all, in
`internal/core/runner/policy.go`; the next commit removed the losers.

- **Per component:** a component sees a value only once the step that made it is saved.
- **Per host:** neighbours on one host run back to back; a value that crosses waits for its commit.
- **Ahead:** the leader passes values on as it appends them. Only what leaves the Body waits.

`bodylab bench` at 5,000 inputs a second, three alternating runs of 2.5 s on an idle 32-core machine.
Cells are the median p50 / p99 in ms, with the worst p99 in brackets.

| | Loopback | Loopback, 2 cores | Home conditions | CPU µs per input, 2 cores | Bytes written per input, loopback |
|---|---|---|---|---|---|
| Per component | 12.3 / 17.2 (18.9) | 14.7 / 33.3 (38.9) | 92.2 / 99.3 (100.4) | 317 | 8,928 |
| Per host | 4.8 / 7.7 (7.7) | 7.4 / 15.0 (15.4) | 35.3 / 39.4 (39.9) | 246 | 6,365 |
| **Ahead** | 2.6 / 4.6 (5.0) | 5.4 / 10.2 (11.5) | 14.6 / 18.7 (18.9) | 157 | 4,007 |

Recovery from a kill in home conditions, six losses each: 134 to 166 ms per component, 59 to 142 ms
per host, and 52 to 79 ms ahead. No run broke a promise.

## Why it is safe, and what it cost

We expected running ahead to be the risky one, with rollback in the runner and dependency tracking
between hosts. It needed neither. Within an epoch there is one leader whose log only grows, so a
step that is saved has its inputs saved before it. When that stops being true the epoch is over, and
every runner is thrown away. The whole mechanism is `ledger.Tip` and the term check in the fence.

The surprise was CPU. Running ahead was chosen for latency, but it also halves the work, because the
records of one trip through the program can share one entry and one sync (`pacing.md`).
