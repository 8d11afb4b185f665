# An alarm fired although it had been disarmed twice (open in part)

**Found by** the developers (models), while checking [a shorter wait at meetings](other-sources-wait-at-a-meeting.md) on random programs of two sources.

**How it showed.** A variable `armed` reads a keypad and a phone, and is a gate's `by`. The keypad's "disarm" is stuck on a host that is away, so a door that opens waits at the gate, as it should. Then the phone disarms too.
When the host returned, the alarm fired, and nothing was reported. Two doors that are merged in front of the gate went wrong in the same way.

**Cause.** [Other sources may pass a stuck value](disarmed-alarm-fires.md), except at a gate or a combine. But a connection keeps its order, so one that passes it in front of the gate stays ahead for good.
The gate then saw the phone's later value first, and took the door for the earliest. The property test of order had only one source.

**Fix.** All sources also keep their order at a component without timers whose values go only to gates, combines and the like (`stall.Funnels`).
Of 2,000 random programs with five sources in front of a gate, outages changed what it passed in 892, and now in none.

**Cost.** The other sources wait there until the host returns, as they already did if the gate read them directly.

**What stays.** If that component has timers, or another reader such as a lamp that shows `armed`, other sources still pass. Holding them would also keep smoke from its siren, or make a watchdog fire.
To serve both readers, each would need its own order of one stream, which is a new stored format.

**Tests.** `TestNothingOvertakesAStuckValueOnTheWayToAGatesBy`, the same for `from`, and `TestOutagesChangeNothingThatAGateOfManySourcesPasses` failed before.
`TestNothingOvertakesAStuckValueWhereAGateIsOneOfTwoReaders` is an expected failure.
