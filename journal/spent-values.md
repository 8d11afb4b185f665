# Values that an entry consumes itself

**Decision.** If all readers of some values take them within the entry that brings them, the leader writes empty values in their place. Only the last of each batch stays.
The judge and the formats are unchanged.

## The problem

A value was in the log once for each host on its path: as it was sent, as it crossed to the display's host, and in the output. That made 142 bytes of entry for an input, of which no replica ever read 87.
Compression took it to 49, at 4% of a full fleet's CPU, and [the disk](returns.md#why-the-calm-refused) was the next limit after the cores.

## Options

| Option | Result |
|---|---|
| New records for a send and a step without values, judged at the end of their entry | Not built. The judge takes one record at a time and cannot undo one, and a version must then keep the rule for good |
| Empty values (`2197700f`) | 55 bytes before compression and 40 after. The hosts took 8.85 µs for an input against 9.19, side by side |
| That, and no compression | Not built. It would save about 2.5% of the CPU, and write 55 bytes where 49 were written before |

A replica only counts the values of a stream until someone reads them, and it already drops those that their entry has consumed. The leader leaves an entry whole wherever a replica may look:

- The entry has a command or a step of the broker. A deploy, for one, reads what waits.
- The stream has a tap, or its source sends notices.
- The sender has a name, so that every replica sums up its values.

`TestAnEntryWithoutItsSpentValuesLeavesTheSameState` applies random entries both ways. It fails without the rule for taps or for names, and if one value too many is left out.

## What it costs

The log no longer shows every input, which it did only until the next checkpoint anyway. A replica that accepted a send and rejected the step after it would hold empty values,
but that replica dissents, and is replaced.

An entry stays open for at most 50 ms. On a machine so full that a hop takes longer, the values that cross hosts are written after all. So the gain shrinks just when it is needed most. A crowded leader [now waits longer](fleet-cost.md).

**A wrong guess.** [An earlier estimate](waves.md#what-was-tried-and-left-out) weighed this against compression, and dropped it. The two add up.
