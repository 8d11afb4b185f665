# Correcting the time without disturbing timers

**The Body keeps time on steady clocks, and a step of that time is part of a plan.**
A timer or stamp is saved with its epoch and corrected as it is read, so nothing is rewritten.

## The problem

The Body keeps time on steady clocks, but must sometimes take a step: it guessed after a power cut, or most calendars were
set. A step forward fired every running timer early. A step back held them until the old date, which can be years off. The
simulator had excused both. Two stories that aim at steps failed for 320 and 235 of 400 seeds.

## Options

| Option | Why not |
|---|---|
| Never step | A Body that once booted in the wrong year would keep its schedules there. |
| Keep all timers in steady time | When every board boots in 1970 and gets the date later, the hours of the outage would not count. |
| Restart a timer that was set in the future | Cures only steps back, and doubles a wait. |
| Step the leader's clock, and then move the timers | A leader lost between the two leaves one done without the other, or one done twice. |
| **A step is part of a plan** | Chosen. |

Members pass on only a steady time, named by the term that started it. The Body's time adds a skew from the view, so a
step takes effect on each host exactly when an epoch ends. A timer is saved with its epoch, and a runner adds the corrections since
then as it loads it. Nothing is rewritten. Both stories then passed for all 400 seeds.

A step does not move timers from before the last guess: for them it changes how long the Body was down. That length is the sum of
all jumps since, and never less than none, so steps that cancel out change nothing. At first only a step forward was treated so, and a step back
moved every timer, which [aged everything by the date that a board booted with](bugs/slow-clocks-at-boot.md).

Where a second outage comes before the calendars are right, [what the host knows of its time service](bugs/two-cold-starts-age-timers.md) decides which one a step belongs to.

Dates must not move, so `schedule` and `during` begin again instead. A schedule [remembers what it has run](bugs/schedule-runs-twice.md).

Which time a call sees, and when a due timer may fire, is in [Order](order.md).

## Times that are not timers

At first only timers moved, and `delay` moved its stamps by as much as it found its timer moved. That left four wrong answers. A
sliding `window` lost its values at a step forward and kept them too long after a step back. A `script` set its timer again from
the unmoved deadline in its state. An output's `keep` dropped saved values early, and an effect's actions expired early.

| Option | Why not |
|---|---|
| The trick of `delay`, in each kind | Needs a timer that is always set, and is no help to a custom kind. |
| A second reading of the time that never steps | One number cannot do it: a step after a guess must age what is older than the guess, and nothing else. |
| Rewrite every time in state | A plan would cost as much as the state, and dates that came in as data would change. |
| **A stamp is a time and its epoch** | Chosen. It is what timers and stored values already had, and `Clock.Corrected` serves all. |

A `script`'s state is the program's own data, so it has no stamps. Instead, setting a timer for the time that it was already set
for changes nothing. A second deadline that waits in the state is still a date.

## A reading that was held up

Members took each of the leader's readings as it came. An old one leaves a clock behind, which was thought safe because
running timers then fire late. But a timer that is set on that clock is early by any better one, after the next reading or
on another host. A congested link showed it, and the `late-time` story, which holds messages for 0.8 s, failed for 19 of 200 seeds.

| Option | Why not |
|---|---|
| Keep the latest reading | The leader also sets its clock back, to slew. And the first reading may be the old one. |
| Set timers by the latest that it can be, and fire them by the earliest | Never early, but a component would have two times, or each saved timer a margin. Built later, without either; see below. |
| Run nothing until a round trip is quick | A host on a link that is always slow would never run anything. |
| **Check readings by a round trip, and wait a while for a quick one** | Chosen. |

A reading that would set a clock back is only a reason to ask. A slow answer moves the clock no further than it proves it
wrong, so a member that had the time does not wait when the leader changes. One that has none asks until an answer comes within
0.4 s, or for 3 s. The story then passed for 1,500 seeds. A timer could still be early by the quickest trip.
That wait is gone now: with the bounds below, a runner starts on the first answer. It had cost [3 s through any far go-between](tunnels.md#at-a-distance).

## Never early

The simulator allowed half a second. With no allowance, 20 of the first 90 seeds of `late-time` failed, and 5 of 200 of `chaos`.
A round trip gives two bounds on the leader's time, and there were three ways to use them.

| Option | Why not |
|---|---|
| Set every timer by the latest, and fire it by the earliest | All are late by a round trip, so an `interval` shorter than that skips ticks. |
| Run on the earliest, and save a margin with each timer | Stamps would need one too, and a better reading would still hurry the running timers. |
| **Run on the latest, and add the margin only to what an earlier epoch left** | Chosen. Nothing more is saved, and a timer that stays in its epoch is exact. |

A better reading only lowers the latest bound, so it can delay a timer and never hurry one. The margin delays the firing, and
is not in the `due` that a component sees, so an `interval` keeps its phase. This holds for calls that see the present. The others [see the leader's time for a value](order.md), so their timers always wait for the margin.

The argument needs the steady time never to jump ahead. Two things made it do so.

- A new leader starts from its earliest bound, a little behind the last leader. The next could start from a bound older than that.
  Greetings now say which leader a bound is from.
- An error of under a minute was slewed into the steady time. Forward, that hurried timers by 5%. Backward, it voided the bounds of any member that had
  not heard. Now an error forward is always a step. One backward is eased out by a formula in the plan, which all compute alike; a step would let a `schedule` run twice.

## A leader that nobody remembers

If all who heard a leader restart, the next takes the time from a member that was cut off. That bound is ahead of the missed leader's
time by a message's delay. One `chaos` seed fired a timer 14 µs early, and then `missed-leader` failed for 163 of 300 seeds.

| Option | Why not |
|---|---|
| Go by calendars | They agree only within 2 s. |
| Set the old bound back by 0.4 s | Cures that story. But another old bound has not seen the setback, so `missed-twice` failed for 191 of 300. |
| Set it back by 0.4 s for each term missed | The leader between may have gone back further, from an older bound. |
| **Count setbacks in the plans, and pass the count on with the time** | Chosen. A bound takes those that it has missed. Both stories pass for the 300 seeds. |

A setback leaves the Body behind its calendars. Plans record by how much, so that [a restart of all does not make it up](bugs/lag-then-restart-early-timer.md).

## What changed in the tests

Two tests on real processes made an hour pass by putting most calendars forward, which is the misfire that this removes. They now
keep the Body down for that hour, and one also checks that the jump alone brings a date and shortens no wait.

## The guesses that were foundings

The logs of a fleet in churn seemed to show that one leader change in four took the time from calendars, although members
had kept it. The first guess was a race between an election and the greetings that carry the time. Counting showed none.

| Run | Guesses at founding | Later, nobody alive had the time | Later, a member that had it was cut off | Later, it was in reach |
|---|---|---|---|---|
| `bodylab fleet --scenario churn`, 80 Bodies, 147 changes of leader | 80 | 0 | 0 | 0 |
| `bodylab sim --seeds 1-1500` | 1,500 | 299 | 3 | 0 |

A new Body has no time to keep, and its first leader logged the same words as one that had lost it. It no longer does, and the
simulator counts guesses. The logs of the first run are gone, so that they held only foundings is an inference. In each of the three
runs with a member cut off, the only holder had restarted behind a partition. Waiting for that member would stop a Body that has its majority.

## How a cold start is recognised

If every member in reach has restarted, and no other answers within a second of the election, or 2.6 s of the start if that is later, the Body takes the time that most calendars agree on, or else the earliest that is not before its last record.

A Linux host that runs `systemd-timesyncd`, has `fake-hwclock`, or is a board checks whether a time service has set its calendar yet. Under a system call filter, it first has a child process try `adjtimex`.
If that child is killed, as on Android, a board counts as still waiting, so that its timers are late rather than early.
A restart of all hosts counts as 0.6 s shorter than the calendars say, since they may have gained that much on the Body's time unnoticed.

## The rules in full

Timers are saved with a component's state, so they survive moves and fire once. Time during which the Body was down counts toward a wait.

The Body keeps its own time, and follows its hosts' *calendars*, the clocks that tell the date, only when most agree that it is over 2 s off, or a lone one has said so for 10 minutes.
If it is ahead by under a minute, it runs 5% slow, and otherwise it jumps. Waits and ages keep their length through a jump, `schedule` and `during` keep their dates, and times in values are never rewritten. A timer that outlives 255 jumps can be late by the earlier ones.

When every member in reach has restarted, the Body takes the time that most calendars agree on, or else the earliest that is not before its last record.

- If the calendars are unset or earlier, it goes on from that record, and believes an earlier date only after 10 minutes.
- When they are put right, it follows, and corrects only the length of the outage for earlier waits. A lone calendar in reach is followed at once if it is put forward within 10 minutes of the start.
- A second power cut may come before the date is settled: while the calendars are unset or behind, within 10 minutes and before a time service has confirmed them, or while most still await one after an outage of under 10 minutes. Once they are set, both outages count toward waits from before the first, and neither toward those that began between.

Hosts on Linux ask whether a time service has set the date if they run `systemd-timesyncd` or `fake-hwclock`, or are boards. A board that may not ask, as on Android, counts as unset, so that timers are late rather than early.
For the same reason, a restart of all hosts counts as 0.6 s shorter than the calendars say, and a wait or value is up to that much late for each that it spans.

An action's `expiry` errs the other way. It counts all that an outage may have lasted, so older values are expired until the calendars show how long that was. The exception is [an action whose wait ends, and which is carried out, before a board's date is set](../docs/promises.md#what-a-body-cannot-know).

A timer fires half a millisecond late (50 ms before version 6), and up to two round trips more on a host that does not lead, since it waits for [values that were saved before it was due](../docs/order.md). Those that [see the present](../docs/order.md#which-time-a-component-sees) are spared that and one round trip. A timer is early only in these cases:

| Case | By at most |
|---|---|
| Monotonic clocks drift, or a virtual machine is frozen | Their drift in the 10 minutes between checks, and a round trip |
| Its wait began before the Body's version rose to 6 | 50 ms |
| It spans a power cut, and the calendars are ahead when it falls due | That much |
| The only time in reach is from an earlier leader | A message's delay for each leader since, less 0.4 s |
