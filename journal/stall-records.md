# What the lab keeps of a stall

**The decision.** While a Body stalls or breaks a promise, `bodylab fleet` and `chaos` keep each member's status and each of its processes' stacks, in one compressed file of JSON lines for each machine.

## The problem

[Stalls](unexplained.md) and [late recoveries in the fleet](rested-fleet.md) had only the hosts' logs, which say what changed but not what a host was waiting for. A late recovery became a violation only at the end of a run, when its cause was long gone.

## What is kept

| A fleet looks into a Body | When |
|---|---|
| Its outputs have yet to flow after a change | At the 5 s limit, while it still waits |
| A host has yet to be replaced | At that deadline |
| It owes or refuses values and delivers none, though the schedule leaves it a majority, a sensor and a display | After about 5 s |
| Its checker has a new violation | Within a second, and again at the end |

`chaos` has one Body, whose checker counts a stall as a violation at once, so it needs only the last row.

The file is `0.stalls.jsonl.zst` beside a digest `0.json`, and otherwise in the run's folder. A clean run makes none. Times are those of the hosts' logs.

    zstdcat *.stalls.jsonl.zst | jq -c 'select(.body) | [.time, .body, .reason, (.members[] | [.host, .error // .status.reason])]'
    zstdcat *.stalls.jsonl.zst | jq -r 'select(.host == "h17") | .time, .stacks'

## Bounds

A file ends at 4 MiB, and the log says so. A Body is looked into six times at most and once at the end, and a Body or a process only every 10 s. A machine looks into one Body a second for each core, and the others queue.
A look costs a status from each member, as the lab's own check after each loss does. A Body that is not in trouble costs one read of its checker a second, and nothing is added to a value's path.

## Options

| Option | Why it lost (argued) |
|---|---|
| `SIGQUIT` | It ends the host. `SIGWINCH` is ignored by older binaries and by a host that is still starting. |
| A route of the API for the stacks | One goroutine reads a host's sockets, and that may be the one that is stuck. |
| A lab condition, as for profiles | Applying conditions takes the host's locks, and could race with the faults that a run inflicts. |
| Each goroutine by itself, with its waiting time | That stops the process while it is written, and a fleet's process has many Bodies. Equal stacks are counted instead. |
| Fetch stacks to the Body's machine | A process serves Bodies of many machines, so only its own can bound the rate. Others ask by a datagram, at the port after that machine's processes. |
| A file for each look | Statuses and stacks repeat, which only one stream can use. |

**Tests.** `TestAFleetKeepsAStalledBodysStatusesAndStacksBesideItsDigests` and `TestChaosKeepsAStalledBodysStatusesAndStacks` stall every disk behind the lab's back.
