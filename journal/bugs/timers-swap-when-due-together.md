# Timers that are due together can swap

**Found by** the developers (models), by reading, who listed it in [the entry on order](../order.md#what-is-left).

**How it shows.** In two ways.

1. A timer with no later value behind it fires late, and sees the present. A wait that it starts ends that much later, and so can fall behind a timer that `bodyline test` puts after it.
2. Timers of one nanosecond go by their components' positions. A deploy between the first and the second can shift those.

**Why the first stays.** Say that A is due at 10 s and starts a wait B of 10 s, that C is due at 21 s, and that A's host returns at 15 s. B before C means that B fires by 21 s, after 6 s of its 10, or that C
is held until 25 s. The first shuts early a valve that A has only just opened. The second lets any host that is away delay timers that do not depend on it. Both break promises, and the same holds for a lateness of a millisecond.

**The attempt that failed.** There is a third way: B runs its full length but keeps its *place*, C fires on time, and only the meeting of the two waits, as it does for any slow path. That was built, for one host, in three changes:

```go
return due - max(s.now-s.origin.Born(), 0)                   // orderOf: the place leaves out how late the call is
h.Lower(from.originOf(from.pending[0], &from.last))          // look: a timer holds its place before it is due
min(u.pending[0].earliest(), u.pending[0].order) > r.now     // dueTimer: also against its own component's values
```

| Case | Today | With the first two | With all three |
|---|---|---|---|
| A, B and C as above | Swapped | In order | In order |
| A timer opens a valve 8 hours late, for an hour. A minute later the owner shuts it. | Shut at once | Shut after 59 minutes | The same |
| A script ticks each minute, and was once 8 hours late. A day later it gets a value. | Taken at once | Taken at once, ahead of the timer's place | Taken after 479 minutes |

A place in the past holds up every value since, though all hosts are running, and a chain of timers never makes the time up. To hold up only what timers emit would put C behind values that came after it, which is a worse swap; that was only argued.
So the change was taken out. What happens today is a true history, in which A fired at 15 s: `bodyline test` gives it too, if the case has the Body `down` until then.

**A second attempt** bounded that harm. It made the first two changes only for a lateness of up to 6 s, which covers a lost host, and not for a timer that a component's own timer sets, so that no lateness adds up.
It is the commit "Try keeping a wait's place when its timer was only briefly late".

| Case | Today | Bounded |
|---|---|---|
| A, B and C, on one host | Swapped | In order |
| The two cases that are 8 hours late | At once | At once |
| A, B and C, with a new plan at 17 s | Swapped | Swapped, since only a timer's due is saved |
| With B on another host | Swapped | The test's runners stay busy and take no step |
| A timer opens a valve 4.5 s late, for 5 s. A second later the owner shuts it. | Shut at once | Shut after 4 s |

Saving each timer's place would mend the third row, and perhaps the fourth. The last row is the design itself: whatever lateness it forgives, it adds to a live command. So this was taken out too.

**No design keeps all three promises.** Let A open a valve 8 hours late, let B shut it an hour after, and let C and the owner's commands go to the same valve. C fell due during the absence, after B's place. The owner sends a command a minute after A fires.
`bodyline test` has B, then C, then the command. The command must act within seconds, since every host runs. So B fires within that minute, and its hour is cut short, or B comes after C, or C comes after a value that was saved hours later.
Nothing is hidden from the Body here, so no further knowledge helps. The two attempts chose to hold up the command, and today's rule puts B after C.

**Fix where nobody sees A fire.** The argument above needs a valve that A opens. If all of A's values go into B, and B emits nothing as it begins, there is none. A then sees the time at which it was due, and B ends on time (`graph.NextWaits`).
That is not done if A leads to two waits, which could open and shut a valve at once, or if A sets timers from timers, which would replay a whole absence. It costs nothing, and stores nothing.
Where nobody sees A but it or B is a `script`, `sequence` or the like, no fix has been tried, and the argument above does not rule one out.

**The 196 programs.** With two waits on a path, [outages had changed what a gate passed](stuck-value-overtaken-before-a-gate.md) in 196 of 1,000 random programs. That generator was not kept; the one in `776ca872`, with its limit of one wait lifted, gives 135.
When every timer was made to see its due time, and nothing else was changed, it gave none. So this is their only cause.
In today's test, 6 of 1,000 differ without the fix. Another 6 differ where an output shows A, unless a later value has been saved, so the test saves one in those programs.

**Fix for the second.** A deploy [waits, or asks](deploy-joins-backlog.md), if it moves a component with an overdue timer to or past the position of one whose timers may have left values on another path to the same meeting.

**What lost,** on paper. Putting timers that fire after a deploy last swaps them whenever the first one's host slept instead. An order by name would survive deploys, but changes what `bodyline test` gives for programs that exist.

**Tests.** `TestADeployThatShiftsAnOverdueTimerWaitsForIt`, which fails without the fix. `TestAWaitThatALateTimerStartsKeepsItsPlace` failed before its fix. `TestAWaitThatALateTimerStartsRunsItsFullLengthIfThatWasSeen` replaces a test that was marked to fail, and wanted the order of a case without the absence. [A case can now have it](../late-timers.md). `TestAWaitThatALateTimerStartsHoldsUpNoValue` and `TestAScriptThatTicksForgetsThatItWasLate` are the other two rows.
