# One past member with `systemd-timesyncd` kept later outages from counting

**Found by** an independent tester (a model), on the fixes.

**How it showed.** A laptop that had it joined boards that had another time service, and left. After a brief power cut, the next one of 12 h counted for nothing, and an expired action was carried out.

**Cause.** [The fix for two cold starts](two-cold-starts-age-timers.md) took a missing confirmation as a sign of stale calendars, once the Body had ever had one.

**Fix.** It takes positive word: most hosts in reach run that service, and it has not answered. The Body remembers nothing of earlier runs.

**Cost.** None.

**Test.** The case "another time service" of `TestARunWithoutTheTimeServiceIsNotAgedByTheOutageBeforeIt`.
