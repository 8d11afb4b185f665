# Hosts with no time to spare recover late

**Found by** earlier runs of [the fleet](../fleet.md#the-large-run). **It is open.** No run lost a value.

**How it shows.** One run each, at `a857317`, on a machine that others were loading too:

| Case | Cores | Result |
|---|---|---|
| 60 Bodies at 5,000 values a second lose a holder, 1 s after another is back from 10 s away | 6 | 3.3 to 3.6 s |
| The same with 90 Bodies | 6 | **5.1 to 7.6 s**, against 0.5 s for a loss with no return before it |
| 40 Bodies are offered about seven times what they can save, and a storm comes | 6 | **5.5 s** in one of 10. Its plan came after 2.1 s. |
| A storm among 300 Bodies | 2 | **68 violations**: recoveries of up to 20 s or more, and values with no outcome for over 30 s |
| Members of 65 busy Bodies of 84 return at once | 6 | Every loss was in time, but untouched Bodies had values of **2.6 s**, and 13% of their inputs were not served |

**Cause,** from [earlier profiles](../catch-up.md#a-host-that-restarts-with-sixty-busy-bodies). A host that returns must replay its logs and take in what it missed, for every Body at once, before a commit can count on it.
That needs processor time which the load already takes.

**A fix that failed.** Checkpoints after a quarter as much log, and every 10 s, shorten the replay. The 90 Bodies then took 6.7 to 8.2 s, so it was not kept. The other cases had no new attempt.

**Tests.** `BODYLINE_CROWDED=1 go test ./cmd/bodylab -run Crowded -timeout 20m` plays the four misses as expected failures. They are skipped otherwise, since each fills its cores for minutes.
