# A leader that was cut off showed old values as present

**Found by** a review of the design (by a model), and then shown on three real hosts.

**How it showed.** The leader's links were cut, and a `variable` was set and read back through another host. The old leader still answered `GET /v1/values` with the old value, in 4 of 5 cuts, for 0.2 to 1.2 s.

**Cause.** The leader answered questions from its saved state at once. It learns only by a timeout that it is cut off, and the others can elect a successor sooner.
A member without a leader also fell back on its own state, and only a later look at its status kept that from being shown.

**Fix.** The leader answers a question only once a majority has answered a heartbeat that was sent after the question came (`replica.ConfirmLead`, which is Raft's ReadIndex).
That holds for every question, so a new report cannot forget it. `show`, `why`, the page's values, `settle` and `release` never take a member's own answer.
`losses`, `traffic` and `history` still do, since they help with a recovery, but now say so (`TestAReportFromAHostsOwnCopySaysThatItMayBeOld`).

| Option | Verdict |
|---|---|
| Save a barrier for each question, as a refusal does | Not built. An open page asks every 0.8 s, which would be 100,000 syncs a day on each holder's SD card. |
| A lease, renewed by liveness beats | Not built. The answer would depend on clocks, and a paused leader's lease looks fresh when it wakes. |
| **A round of heartbeats** | Chosen. It writes nothing, and works with a full or stalled disk. |

**Cost.** One round trip to the nearest majority for each question, and one number in each Raft heartbeat. A lone holder pays nothing.
`GET /v1/values` at the leader of three hosts on loopback takes 0.68 ms, against 0.37 ms with the last release (medians of 1,000, twice).

**What else it showed.** The extra messages moved seed 7 of the simulator's churn onto a case that seed 44 already had: a restarted leader's dial to a distant keeper of the time took 1.5 s,
and the leader waits 1 s, as the manual says. The checker now excuses just that case.

**Test.** `TestALeaderThatIsCutOffShowsNoValueAsPresent`, which failed before. It pauses both followers, so it does not depend on winning a race with an election.
