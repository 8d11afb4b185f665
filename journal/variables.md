# Variables in expressions, waits that follow them, and random numbers

## The problem

Six of ten everyday automations needed a `script`. A run-on that the family sets on the page turned a `held` into a gate and a state machine, an alarm time needed polling,
and each variable that an expression read cost a `gate` or a `combine`. `examples/house` now has those ten, with no `script`.

## What stands

**A block that reads variables gets a component before it,** `NAME.variables`, which remembers them in slots as a gate does and adds them to each value. A wrapper takes the pair apart, and leaves the
variables in the evaluator. So the core learnt only one flag, `Copies`, which lets a deploy remove that component without asking. Order, present values at a deploy and waiting behind a lost host are all a gate's.

**A wait follows by the difference.** That component also emits the old and the new variables when one changes. The block moves each of its timers by the difference, and so stores nothing more.
A `delay` has one timer and stamped values, so it keeps the sum of the differences under one key. The runner gained a way to list a component's timers.

**A clock has no values to bring it variables,** so it reads them itself, and keeps them beside its own state.

**A random number is a hash** of the block's name, `now` and the variables in scope.

## Options that lost

These were judged by reading the code.

| Option | Why it lost |
|---|---|
| Keeping the variables in the block's own state | A component has one state type. Naming a variable in a `fold` would have changed that, and the deploy would have asked to discard the totals. Slots and present values also expect a whole, unkeyed state. |
| A second table of state in the runner | It is a new notion for the log, snapshots, edits and the page, for what a gate already does. |
| Giving effects the pair as their value | Waiting actions could then be made again after an edit, but every default, such as "the value as JSON", needs a second form. Now an action that read variables is sent as it was made. |
| Checking a longer wait when its timer fires | It needs no list of timers, but cannot shorten a wait, and needs the variable at a moment when no value brings it. |
| A generator in state, for random numbers | Draws would be independent even within one instant. But effects make their actions again outside any state, and `bodyline test` must agree with a Body. |
| `random(seed)` as the only form | `random(0, 30)` would have been a constant. |

## What went wrong

A shortened wait first set its timer to the present. The property test that compares runners with `bodyline test` then differed in 2 of 12,000 programs: several timers of two components fell due by one value, and the two break such ties differently.
The first guess, that a delay's next timer lay in the past, changed nothing. Those waits now end within the change itself, up to 100 of them, and the 12,000 programs agree on that point.

A new `during` got its variables before its first call, while nobody hears what it emits, and would then have found nothing new to say. It now only stores them until it has begun.

Webhooks need the program's zone. In every component's `Instance`, its eight bytes took 200 components past a size class, from 146 to 155 KiB. Reading it from the program's text gave UTC, since a host does not keep that text.
It is in `Instance` again, and a fingerprint there gave up eight bytes.

## What is left

A `window`, a `rate_limit` with `excess = "latest"`, and the timed parts of a `script` need the variable when a timer fires, so they refuse one. A block that reads variables is not fused with its neighbours.

## A long sequence

A `sequence` first saved the list of its remaining steps at each wait, which grows with the square of their number. It now keeps them in the queue that a `delay` has, so each is written once.
For 20 sequences of 1,000 steps, the hosts' CPU fell from 5.2 to 0.9 s. The price is a key for each step: 2,000 sequences of 10 steps went from 0.09 to 0.17 s.

## Announcing a variable

`announce` is built from the same kind of parts: an `announcement`, an `mqtt_out` and an `mqtt_in` that the outline adds beside the block, and a `set` on the variable. A block of its own, `announce "x" { from = x }`,
lost because it could not set the variable without the variable naming it too. For discovery, Zigbee2MQTT's own list is preferred to its announcements for Home Assistant, since it has types where those have templates.
Only templates that pick a part of a message are read. On 4,739 definitions that left out 68 of some 35,000 features, so an interpreter for Jinja was not worth having.

An announcement had no state, so after a rename of the program its new topic stayed empty until the value changed, and a new broker was told nothing at all. It now remembers its last value and its topics, which `Copies` lets a deploy drop without asking.
It withdraws old topics only while its own name is the same. Otherwise a new block that took the old name could have its announcement erased.

Home Assistant itself has still not been tried, since no package of it could be had for the development machine. Reports in its tracker show that it wants `min` below `max`, and no `measurement` for an energy meter.
Those are now heeded. The least `step`, and the other classes of meter, are from memory of its rules.

## Discovery on Zigbee2MQTT's devices

Announcements were generated from the 4,739 device definitions of `zigbee2mqtt` 2.14.4, by its own code, and the blocks for each device were checked. Each distinct block was also given a made-up message or command, and none failed. No real device was used.

| Format | Devices that announce anything | Whose blocks pass `check` | Features with blocks | Left out |
|---|---|---|---|---|
| Zigbee2MQTT's | 4,706 | All | 38,247 | None |
| Home Assistant's | 4,650 | All that have any | At most 34,862 | 1,765 firmware updates, 35 sirens, 8 infrared senders, 68 templates that compute, those that test a part (not counted), and keys such as `availability` and `min` |
