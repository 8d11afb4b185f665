# A backlog that expired at once deposed every leader

**Found by** an independent tester (a model), on real hosts.

**How it showed.** 300 MB waited for 60 absent displays, and passed their `keep` during a power cut. The Body then saved nothing, through 32 leaders in 201 s, with all its hosts up.

**Cause.** To find where the expired values end, the leader read each of them, once for each output, on its loop. After 2 s its watchdog hid it, so its record was never saved. Each successor looks before its first plan, and did the same.

**Options,** all argued.

| Option | Verdict |
|---|---|
| Read a bounded part in each turn | The work still follows the backlog, and the first plan has to wait for all of it |
| Keep an index of times | It is new stored data, which a Body that is stuck at version 6 does not have |
| **Search by number, since the stored values are in order of age** | Chosen |

**Fix.** `lastBefore` reads the first chunk, the last and the second, which settles the usual cases. Then it doubles its stride, and bisects. It asserts a bound of 131 reads. Outputs that wait at the same place with the same `keep` share one search.
The record and its verdict are as before, so a Body that is stuck resumes under this build without a new version.

If a wrong clock has dated earlier values after later ones, the search may drop them with those, where the scan stopped at them. They are in truth older than what expires, so that is right.

**Test.** `TestAnExpiryFindsItsEndWithoutReadingTheBacklog` checks the answer and counts the reads at each of 300 ages. It failed before.

## All outputs in one turn

**Found by** the simulator's [bound on a turn](../mixture.md), in 1 of 3,000 seeds: 64 outputs took 1,480 rows. Each search was short, but one turn made them all, every 10 s and before each deploy and plan. So thousands of outputs with backlogs of their own could still have kept every new leader from its first plan.

**Fix.** A sweep searches 32 outputs in a turn. A plan waits only for those that it gives a host, and a deploy for the outboxes whose `keep` it changes and for the queues, which cannot expire until the next plan.
