# One birth for each value

## The problem

An origin had five fields that bore on a value's age: `Time`, `Fresh`, `Deferred`, `Carried` and `Birth`. Each had been added for one bug, and each copy of a value rewrote up to four of them.
Three kinds of wait kept a value's lateness, three kept only part of it, and a history guessed from the program's graph which field to believe. The result was five wrong answers in the list of known issues, three of them made by the fix of another.

| Bug | Before | Now |
|---|---|---|
| [A command that is 100 s old starts a `sequence`](bugs/old-command-passes-a-sequence.md), with waits of 5 s and 3 s | Its steps are born at -100, 5 and 8 s | -100, -95 and -92 s |
| [OFF is 5 s late for a turn at 12 s](bugs/absorbed-wait-expires-command.md) | Born at 7 s | 12 s |
| [A message passes two waits of 2 min](bugs/history-behind-two-waits.md), and the first ends 6 min late | Kept at 10 min | 4 min |
| [The same behind a join](bugs/broker-outage-keeps-old-command.md#credit-histories-and-memory), after 3 min at its host | Kept at 1 min | 4 min |
| [An old value starts a wait of 4 h on a wrong date](bugs/expiry-forgets-outage-behind-a-map.md) | It ends 3 h late | On time |

Each row is a test in `runner/births_test.go` or `runner/expiry_outage_test.go` that failed before.

## The design

`record.Birth` is a reading of the Body's time, with the epoch that noted it. No copy corrects it. Whoever needs an age asks the clock what that reading means today, so an outage that shows only later needs no special case.
`Time` and `Carried` now serve only the order.

Every standard kind that holds a value follows one rule: the value leaves with the earlier of the wait's end and its birth plus the wait (`Birth.Held`). A value that is on time so saves nothing.
The rule absorbs lateness by itself where a wait is a turn. A `rate_limit` adds its whole period, and a spaced `delay` counts from the start of the spacing that is under way.

A call can now emit values of several births, which a variable that ends several waits at once needs. That closed two more marked cases.

**Storage.** From version 6 an origin has its birth only if that differs from its own time, so the main path writes the same bytes as before. At version 5 the birth is translated to the old fields as it is written, and those are translated as they are read (`record/former_age.go`).
The translation is exact both ways, which 500 seeded histories of outages, steps and upgrades check. The judge still writes the old form for a late message of the broker, since its verdicts are fixed.
A timer or a queued value keeps its old numbers, and from version 6 may have one more.

## Options that lost

**A history goes by the birth alone.** This was the plan, with the rule that no value is filed before its key's last point. It was given up on paper, against three existing tests.

- A message's wait at its host is known only to about a second, so births can put one meter's readings out of order. That is what the rule about the last point is for.
- But a value that waited for a laptop is rightly filed before later ones from another source. The rule would file `0@10 1@20 2@30 3@40` as `1@20 3@40 0@40 2@40`, which is [an old bug](bugs/history-dates-late-values.md). It is sound only if nothing can overtake, as in the design below.
- An answer would be dated by its question, though that may have waited hours for a host.

So a birth records how much of its age the value already had as it entered the Body (`Outside`), and a history leaves that out. This replaced the search of the graph. At version 5 a wait cannot save that number, so a history behind one goes by the birth alone until the version rises.

**Every wait saves the whole birth.** That is simpler than a duration beside the timer. But a birth from before an outage has expired while no calendar has shown the outage's length.
After a flicker on boards without a time service, the action that shuts a valve an hour later would be dropped, as [an earlier attempt](bugs/expiry-forgets-outage-behind-a-map.md) found. So a wait keeps a whole birth only if that was already from before an outage.

**A spaced value adds one spacing for each value ahead of it.** That needs no lateness on the timer. But each timer is a few milliseconds late, so the end of a long backlog would expire though nothing had been down. This was only argued.

**`held` speaks of the present, and forgets lateness.** It did, so an old "button is down" could unlock a door. It now has the birth of the last value that confirmed it, plus its wait, and a door that still reports "open" so gives a fresh alarm. A `window` goes by its last value too.

### A centre, ticks and a cut

A larger design would have removed the state in which one value is stuck while others pass it. It was modelled, and not built.

- All blocks that compare inputs, wait or meet would run on one host, the *centre*. Blocks that can be away would be outside the order, behind queues, and a deploy would be refused unless every majority had a host that could run the centre.
- The leader would write time into the log as *ticks*, so that every timer has one place among the values.
- A deploy would be a *cut*: earlier turns run wholly under the old program, and later ones under the new.

In the model, none of 10,000 random programs differed from a reference with one queue, and nine executors that were broken on purpose each failed. It would have closed six more wrong answers, and let about 3,000 lines go for 2,000 new ones.

It lost for three reasons. The release that added it would need both runners, since a Body upgrades one host at a time. A Body with no host for its centre would run nothing, which is a new exception to its promises.
And a trial that placed work this way on four busy cores gave the `mixed` shape two to five times its latency, and a quarter more CPU. At 400,000 inputs a second, it spent 1.8 µs an input against 2.4 µs, but 3.4 µs unless lone blocks could run in place.

Three other orders were rejected with it. Frontiers across hosts let a sleeping laptop stop all that is behind it. Watermarks turn a stuck "disarm" into late data, so the alarm fires. One interpreter that finishes each turn puts a smoke alarm behind any large value.

## Cost

An origin is 8 bytes smaller in memory. These are nanoseconds for each input in the benchmarks of `internal/core/runner`, on four cores of an otherwise idle AMD EPYC. They are the median and range of four alternating runs of `3704ac94` and its parent.

| Benchmark | Before | After |
|---|---|---|
| `Input/reference` | 389 (359 to 458) | 392 (381 to 471) |
| `Input/mixed` | 7,851 (6,886 to 9,266) | 7,356 (7,046 to 7,986) |
| `Input/fan-in` | 521 (464 to 575) | 569 (523 to 582) |
| `Kind/delay` | 3,595 (3,379 to 3,669) | 3,625 (3,411 to 3,799) |
| `Kind/debounce` | 1,822 (1,758 to 2,073) | 2,022 (1,896 to 2,436) |
| `Kind/timed` | 2,365 (2,120 to 2,748) | 2,833 (2,279 to 3,554) |

All the ranges overlap. The last two may still be a tenth or a fifth slower, since each value now looks up its timer once more, and a timed `window` notes a birth for each value.

More old commands expire: all steps of a `sequence` that a late value starts, or whose earlier wait an outage made late, and the result of a `held` or `window` whose last value was late.

## What no clock can know

An action that is carried out before the date is set cannot count an outage that [its wait spanned](bugs/expiry-forgets-outage-behind-a-map.md#a-wait-that-ends-on-the-wrong-date). No clock can tell that case from a flicker.
An old value that reaches a wait behind a newer one sees the newer time, so its wait ends late by the difference, on any date.
