# `now` went back after a move, and timers of one instant changed places

**Found by** independent testers (models), one on the core and one on connectors and custom kinds.

**How it showed.** A `fold` that moved from a host 100 ms away saw `now` go back by 41 ms. Two random programs with timers gave another order under faults than `bodyline test`.

**Cause.** A call saw its value's time plus 50 ms and its host's margin, or the present if that was sooner. The addition went into state and timers, and nothing recorded it.
A timer lost its place at each plan, and a `delay` knew that of its first value only. A timer whose addition had yet to pass could also be overtaken.

**Fix.** A call sees the time of its origin and nothing more, so a timer's place is when it is due. The allowance is added to when it fires, and it holds its place meanwhile.

**What lost.** Saving each timer's place would not have helped a `delay`'s queue. Always adding 50 ms would have put `now` in the future.

**Cost.** Every such timer fires 50 ms late, where before only those of values that had waited did. A value that goes after a timer waits for it.

**Tests.** `TestNowDoesNotGoBackWhenAComponentLeavesADistantHost`, and `TestRunsGiveWhatTheTestCommandDoes` on distant hosts, of which 27 seeds in 50 failed before.
`TestAWaitThatMovesToAnotherClockIsNotCutShort` now expects the margin for a value that stays on one host too.
