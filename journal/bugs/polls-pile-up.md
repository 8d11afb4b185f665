# Polls piled up while a device slept

**Found by** an independent tester (a model), with stand-ins for real devices.

**How it showed.** An `interval` fed a `request` to an inverter, which was off for 50 periods. In the 10 periods after it came back, it got 90 requests, and each gave a reading of the present. A sum of power would have counted the night as sunshine.

**Cause.** Ticks waited like commands.

**Fix.** If an effect is repeatable, and one plain path leads to it from an interval, an action is passed over once an equal one waits that is at least half a second younger. Those that are passed over share a claim.
That is the interval's own rule for ticks that it has missed. Nothing new is stored, since the ledger sees an action without an answer.

| Option | Why it lost |
|---|---|
| A default `expiry` of one period | Each tick would go to `errors`, and a Body that is slower than the period would make no poll at all. |
| Pass over equal actions of any effect that only intervals feed | This was the first fix. A tester (a model) sent TOGGLE at each tick and again 2 s later. With the relay away for 5 s, one toggle was dropped unreported, and the pump stayed on. Equal bytes do not make a command a poll. |
| Pass over any equal `request` | Two presses of a button that toggles a lamp are equal too. |
| Pass over every older tick, equal or not | A tick may be the request's argument, as in fetching each hour's prices, and a `script` may turn it into a request to each of several devices. |

**A dose whose confirmation is read** looks the same as a poll. At first any effect whose answers were read counted as polling, and the skipped actions were then listed in `losses`, which did not fail `health`.
A review (by a model) had a `request` that posts skip 14 saved ticks that way. Being read says nothing of whether an action matters, so that guess is gone, and the program must say `repeatable`. An unmarked poll now works off its ticks after an outage.

**Cost.** An `http` without a `body` sends the tick's time, so its actions differ and still all go out.

**Test.** `TestOfPollsThatHavePiledUpOnlyTheLastIsMade` and `TestEqualCommandsThatHavePiledUpAreAllCarriedOut`, which failed before, and `TestOnlyAnActionThatAsksTheSameCanStandForAnother`.
