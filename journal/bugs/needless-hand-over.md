# Hosts that are all slow can change their leader for nothing (open)

**Found by** the simulator, in one of 60 seeds of `all-hosts-slow` with large values.

**How it shows.** Every host is equally short of processor time, yet the leader gives up the lead. The next plan came 0.3 s later.

**Cause.** Not traced. The leader resigned, with a sound disk, and nobody had taken it for lost.

**Fix.** Not attempted.

**Test.** `TestHostsThatAreAllSlowKeepTheirLeaderUnderLargeValues`, marked as a rare bug.
