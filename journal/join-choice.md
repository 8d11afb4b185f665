# A join waits, or its author chooses

## The problem

[Some joins](bugs/join-and-bypass-swap.md) cannot keep two promises in an outage. Either the other sources wait for a stuck one, and a siren with them, or the stuck one's paths change places.
The runner let the others pass and said nothing. The random test of general graphs excused that at 194 of 541 pairs of a source and an output.

## The options

| Option | Result |
|---|---|
| Such a join always waits (`1e056f22`) | Two of 60 Bodies in the fleet's fault run had no outputs for 10.8 s, and a siren could wait as long as a laptop slept. |
| Mark what has passed, or wait only where nobody sees it (`b3d27ecb`, `a2cd1c58`) | 62 to 202 of 500 programs still swapped. |
| Run all that minds order on one host, as one unit | Only modelled. It needs two runners for a release, stops a whole program when that host is away, and gave the `mixed` shape two to five times its latency in a trial. |
| Refuse the shape, unless the join says which it wants | Chosen. It adds no mechanism, since a join that waits is a funnel like one in front of a gate. |

The attribute is `if_stuck`. It is in no fingerprint, so a deploy that adds or changes it keeps all that the block has, and can end a wait that is under way.
`"pass"` is refused where it would be untrue, as at a join that leads to a gate and has no twin.

## How narrow the refusal is

We drew 300 of the test's programs, which are far more tangled than real ones. Each that was refused got `"pass"`, and up to 40 runs with absences or pauses.

| Rule | Refused | Seen to swap | Meeting leads to no output | Others |
|---|---|---|---|---|
| Every strict join that leads to no gate | 135 | 115 | 16 | 4 |
| Except one that a single source reaches by all its inputs | 131 | 115 | 16 | 0 |

The inputs of such a join wait for each other anyway, as at any meeting. No program in the examples or the manual is refused.
Of the lab's ten shapes, only `mixed` and `custom` are, in 9 of 50 seeds each. Their joins now say `"pass"`, as they did in effect before.

## What each part gains

Without the wait, 23 of 100 programs swap in each of the three modes with outages. With it, none of 800 does in any of the five modes, and nothing is excused but the paths of a join that says `"pass"`.

## Wrong guesses

- We took every join in front of a gate to wait already. One in front of a `watchdog` does not wait for an `input` without a host, so that the watchdog can report it. Its paths swapped, so it needs a choice too.
- A rollback checks the old text again, and so was refused for a join that its author could no longer edit. A kept text now needs no choice, and `status` names the join.

## Two shapes that the first rule missed

Both were found by reading, and then shown by the tests in `runner/choice_timed_test.go`.

A join with timers between it and a gate lets others pass a component whose pause is lasting, since those timers may be what makes room. A panel so got `-1 2 1` for `1 -1 2`.
Making it wait unasked would let its timers fire for want of the other source's values, so that is a real choice too, and `check` now asks for it.
That at first refused the example house, whose `sequence` has a `cancel`. A block that itself judges one input by another gains nothing by letting one pass, so it waits unasked.
Since [those timers wait too](bugs/timer-ahead-at-a-gate.md#a-timer-passed-its-own-cancel), every such join does, and needs no choice.

Nothing waited for a device that does not run, even if it had saved readings or answers. Those kept their old place on the path round the join, and got a later one in it: `-2 2 -1 -3 1 3` for `-1 1 -3 3 -2 2`, although the join said `"wait"`.

| Option | Result |
|---|---|
| Give such readings a new turn when the device returns | Argued. A device that only moved must keep its turn, or a door would pass its "disarm", and no record tells the two apart after a second plan. |
| Wait for the saved readings of every device | Argued. A sensor that died just after saving a reading would stop every gate behind it, and all those gates would have to ask the leader about each value. |
| **Wait for them only if the device leads to a strict join that waits** | Chosen. The device then counts as an `input` does. With nothing saved, it holds up nobody. |
