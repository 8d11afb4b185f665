# Hosts that are all slow can change their leader for nothing (open)

**Found by** the simulator, in one of 60 seeds of `all-hosts-slow` with large values.

**How it shows.** Every host is equally short of processor time, yet the leader gives up the lead. The next plan came 0.3 s later.

**Cause.** A member measures its lag only while it hears 16 KiB in 2 s, and otherwise announces that it is prompt. Under a load near that mark, the leader hears enough and a follower does not.
The leader then finds itself slow beside a prompt holder, and hands over. Large values are not needed.

**Fix.** Not attempted.

**Test.** `TestHostsThatAreAllSlowKeepTheirLeaderUnderAnyLoad` raises the load through that mark in small steps, which shows it in 4 of 25 seeds. It plays seeds until one does, as an expected failure.
`TestFarStoriesWithLargeValues` allows it in 3 of 12 seeds of `all-hosts-slow`.
