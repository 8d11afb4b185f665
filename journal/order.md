# Order

**Every value carries its origin: when it entered the Body, and where it matters, its number there and the forks that it has taken. A component takes
the earliest of its values and due timers, once nothing earlier can reach it, and sees that time as `now`.** [The manual](../docs/order.md) says what holds.

## The problem

The runner took what was ready. Testers got a [false alarm](bugs/gate-out-of-order.md) from one batch, a [heating left on](bugs/on-and-off-swap.md) from
an outage, and [timers](bugs/timer-overtakes-saved-values.md) and [periods](bugs/backlog-judged-at-waking.md) that went by the moment of waking. In each,
`bodyline test` was right, since it follows one value to its end before the next.

## Options

| Design | Why not |
|---|---|
| Take one value at a time from a fork to the meeting, and keep that stretch on one host | If the meeting is not placed, as with a device that is away, the fork must stop, and with it all its other readers. `needs` would still part paths. |
| Order by the time of each chunk | Values of one log entry have one time, and a value's later hops have later ones. The disk also blurred times by a second. |
| A chunk for each value, with its own header | A key on disk and an item on the wire for each value. |
| The leader announces its heads with every wave | A cost on every program, for the few that wait. |
| **Origins in runs beside the values, and a question to the leader when it matters** | Kept |

These were argued, not built.

## How it works

- **Origins** compare by time, number, depth and path, which is the order of the test command's queue. Consecutive values share a run. Only streams on
  the way to a meeting of paths from one source keep more than the times, so a wave elsewhere is one run of 12 bytes. They follow the old fields of a step and
  come before those of a stored chunk, so older ones read as they are, each value its own origin.
- **A unit waits** only if one of its inlets is empty, and it is about to fire a timer, take a value that has waited, or take any where paths meet or [sources are joined for a gate](bugs/stuck-value-overtaken-before-a-gate.md). It walks
  upstream on its own host. If that leads to a feed and the feed matters, it asks the leader, who knows the head of each stream, the first value on each edge,
  and each component's first timer, which its steps now save.
- **No wait is circular,** since a unit waits only for those before it, and edges that close a loop are left out. Components that are not placed, or are paused, [hold up only what depends on them](bugs/disarmed-alarm-fires.md).
- **A time in the future** waits for nothing, since the leader would vouch for it only once that had come.
- **An answer goes stale.** A value that it did not promise may have a sibling in the same step, so the answer then counts only up to that value. Voiding it
  instead would starve a unit under steady load.
- **A late timer** is the hard case. If it saw the present, a backlog behind it would be judged by that. If it saw its due time, a valve that a late timer opens
  would be shut at once by the `delay` after it, and a script that ticks each second would replay a week's power cut. So it sees its due time only if a later
  value shows that the Body was there, and never a time in the gap before the leader's term.
- **A wait is never cut short.** An entry has the time at which it began, up to 50 ms before a value joined it. A call sees that time as it is, and its timer fires
  50 ms and the host's margin after it is due, holding its place meanwhile. Adding those to `now` instead [made it depend on the host](bugs/now-depends-on-host.md).
- **A stream's origins never go back** on the way to a meeting. A call that is older than its unit's last [takes the next turn](bugs/two-sources-swap-on-and-off.md).
- **Some keep the present:** clocks, since they skip what they missed; `spacing`, which protects a device; a loop's `delay`, which could fall behind for good; and
  Go kinds, to which the manual promised it. Going by `Standard` was tried first, and failed the simulator's own timed kind.
- **The property test shaped it.** Run with thousands of seeds, it showed that an answer for one unit could hide news from another, that a reader's own feed can be
  ahead of the shared one, and that timers fired before one value need places of their own. It also refuted a shortcut: a meeting with a single feed was thought to
  need no question, but one stream can carry a value's near and far descendants, and the near one's children may belong after the far one.

## What it costs

`BenchmarkInput`, in nanoseconds of CPU for each input through a whole runner: the median of three runs, taken in turn on four cores of a busy machine.
Whole hosts were not measured again.

| Program | One Body, before | After | 60 Bodies, before | After |
|---|---|---|---|---|
| `reference` | 513 | 571 | 1,249 | 1,569 |
| `deep` | 1,432 | 1,614 | 2,097 | 1,882 |
| `fan-in` | 649 | 699 | 1,952 | 2,200 |
| `mixed`, which has paths that meet | 3,387 | 9,144 | 4,243 | 11,616 |

- A wave's emission has 12 more bytes in the log, and a value on the way to a meeting up to about 30.
- Components before a meeting are in no chain, which is most of the cost for `mixed`, by reading. Two tests of chains now use `merges` for that reason.
- A timer was 50 ms late [until version 6](timers-on-time.md), and off the leader up to two round trips more. A value at a meeting that is fed from another host is a round trip later.
- A slow or large value on one path holds up the others at their meeting, and a backlog those that have waited behind it.

## What is left

A script that ticks is replayed tick by tick through the time that its host slept, if a value waits behind. Only the last term's gap is known to have been an outage.
A timer with no later value sees the present, so timers that it leads to can change places with others that are due within its lateness.
[That stays](bugs/timers-swap-when-due-together.md) where its firing can be seen. Timers of one instant go by their components' positions, so a deploy that would shift those between two of them waits.
