# An alarm fired although it had been disarmed twice (open in part)

**Found by** the developers (models), while checking [a shorter wait at meetings](other-sources-wait-at-a-meeting.md) on random programs of two sources.

**How it showed.** A variable `armed` reads a keypad and a phone, and is a gate's `by`. The keypad's "disarm" is stuck on a host that is away, so a door that opens waits at the gate, as it should. Then the phone disarms too.
When the host returned, the alarm fired, and nothing was reported. Two doors that are merged in front of the gate went wrong in the same way.

**Cause.** [Other sources may pass a stuck value](disarmed-alarm-fires.md), except at a gate or a combine. But a connection keeps its order, so one that passes it in front of the gate stays ahead for good.
The gate then saw the phone's later value first, and took the door for the earliest. The property test of order had only one source.

**Fix.** All sources also keep their order at a component whose values go only to gates, combines and the like (`stall/funnels.go`).
Of 2,000 random programs with five sources in front of a gate, outages changed what it passed in 892, and now in none.

At first that left out timers, and so an alarm's entry delay. With a `delay` or `debounce` on some paths, 65 of 1,000 programs were still wrong. Those timers now wait too, and none is.
Where timers must go on, as in a full Body or for an input without a host, the other sources are not held in front of them, or a watchdog would fire.
With two waits on one path, 196 of 1,000 still differed. Those were not traced, and are taken for [a late timer that starts another wait](timers-swap-when-due-together.md).

It also left out a join with any other reader, such as a lamp that shows `armed`, which is the ordinary home. So a variable whose values can reach a `by`, a combine's field or a block now keeps order whatever else reads it.
The variable then also ends on the right value. In front of a gate's `from`, a reader that leads to no output or effect, such as a history, no longer counts.

**What failed.** In `fefd5b19` that held for every join, and not only a variable. A tester (a model) showed that a screen's `combine` of the last alert then kept smoke from its siren while a photo was stuck.

**Cost.** The other sources wait there until the host returns, as they already did if the gate read them directly. So does that lamp. `status` lists the wait.

**What stays.** Sources that are joined for a gate or a combine by anything but such a variable, and also go to an output or effect, still pass a stuck one. Holding them would keep smoke from its siren, which is worse than a false alarm.
To rank the gate's queue by its oldest value would only misjudge the overtaker instead (by argument). Serving both readers needs an order of the stream for each, which is a new stored format.

The gate now reports it to `errors` (`stall.Turns`): it takes a value from before the plan that is older than the last one, and its `by` may have changed between them. So it does if a `by` or field comes after later values.
Of 1,000 random programs with such readers and no timers, each either passed the right values or reported. A first rule needed to see the `by` change, and missed one in which an earlier plan had taken that.
There is no report after a pause without a plan, and there may be none if a `delay` or the like stands between the join and the gate.

**Tests.** Those in `runner/stalls_judged_test.go` failed before, as did `TestAnAlarmThatWasDisarmedTwiceStaysSilentWhenAHostReturns` on real hosts. `TestAGateJudgesInTurnValuesThatAlsoGoElsewhere` is an expected failure.
