# Timers could grow a Body past its limit without bound

**Found by** two independent testers (models), on edits and on the core.

**How it showed.** A `script` that added to its state at each timeout reached 4.5 times the limit in 20 s. So did one that emitted at each timeout, if it stood in a loop, although no value ever went round.

**Cause.** A component whose state grew was never paused, since its timers might be what empties it. In a loop only the delays were.

**Fix.** A state that grows while it takes no value grows by its own timers, and is paused too. In a loop that grows, so is every component that has timers.
A loop's growth was also excused without bound while values had come into it; the excuse now ends at what the Body held. That last part has no test of its own.

**What lost.** Pausing any swollen state once nothing waits for it. A delay that has just taken in a backlog looks the same, and only its timers can empty it.

**Cost.** None measured.

**Test.** `TestWhatGrowsByItsOwnTimersIsPaused` held 4 and 32 MB before, with a limit of 1 MiB.
