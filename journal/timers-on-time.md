# Timers on time

**From version 6, a record of ten bytes moves the time on within a log entry, so a value's time is at most 0.5 ms old. Timers allow for that in place of 50 ms.**
In a house at 5,000 events a second, the median timer's answer is 3 to 4 ms late, where it was 53 to 55.

## The problem

All records of an entry had the time at which it began. An entry can stay open for 50 ms while other hosts work on its values, so a value could be stamped 50 ms before it was sent.
A wait counts from that stamp and must never be cut short, so every timer fired 50 ms after it was due. It held its place meanwhile, so a lamp's ON could wait 49 ms behind its own `held`.

## The options

Only the last was built. The others were ruled out by reasoning.

| Option | Verdict |
|---|---|
| A timer allows only for the time between its call's stamp and the call | It needs no record, but is wrong. A `delay` sets the timer for its second value in the call for its first, and does not know how old the second's stamp was. |
| End the entry whenever its stamp is 1 ms old | Steps from other hosts would miss their values' entry, so each wave would take two commits and be written twice. |
| Go by the leader's latest stamp | That says which values have entered, but not how long after its stamp the timer's own value was sent. |
| **Stamp again within the entry** | The fact is recorded, every replica has the same times, and the runner only gets a smaller constant. |

The leader adds the record only before one whose time a component can see, and only if the stamp is older than `StampTime`. A gate's question used to end the entry, since nothing may enter
at a time that the gate was told is over. Now it too only asks for a new stamp.

## Figures

Three hosts and the load shared four cores of a crowded machine. Lateness runs from the device's send, plus the wait, until a subscriber has the answer, so it includes one trip through the Body.

| `bodylab house`, three seeds | Late, p50 | Late, p99 | An ordinary answer's p50; p99 |
|---|---|---|---|
| Before | 52.7, 55.3, 55.3 ms | 65, 84, 94 | 3.0 to 6.0; 26 to 58 |
| With this and [the other changes](house-shapes.md) | 3.8, 4.1, 4.7 ms | 31, 26, 26 | 3.5 to 4.9; 33 to 42 |

By itself, in another house, it took the lateness from 53.2 and 63.1 ms to 3.1 and 13.6, while answers took 2.8 and 17. So a timer is now as late as any answer, and its p99 is the Body's.

The reference Body, which has no timers, pays nothing that three pairs could show. At 5,000 a second its hosts took 104, 99 and 91 µs an input before, and 103, 96 and 87 after.
At 300,000 they took 4.6, 4.2 and 4.6, and then 4.4, 4.6 and 4.6. There p50 went from 5.2, 4.2 and 7.0 ms to 4.5, 7.4 and 9.5, which a quiet machine should check.

## What it leaves

A wait that began before the version rose has a stamp of the old kind. At first it could so end up to 50 ms early, and an independent tester (a model) would not accept that as a limit.
Timers with two allowances would fire out of order. So the Body now records that it had a program before version 6, and its timers keep the 50 ms for good. `TestTimersAllowForTheStampsOfAnEarlierVersion` failed before.
Only Bodies founded since have the gain. To give it to the others, the leader could ease the Body's time back by 50 ms as the version rises, and drop the mark once that has passed. That has not been built.

`TestOneOrder` failed on two of 2,000 new seeds. My first guess was that the shorter allowance had exposed a race. Both failed in the same way without this change, and both were mistakes of that test's judge. With that mended, all 2,000 pass.
