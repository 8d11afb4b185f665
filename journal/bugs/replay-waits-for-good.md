# A holder stayed behind for good after its disk had stalled

**Found by** the simulator, in one of 100,000 seeds.

**How it showed.** A former leader's disk came back, and a minute later it still lacked 64 entries. The Body survived a loss fewer.

**Cause.** It had dropped a window of its replay. Raft's empty append, whose refusal would have shown that, waited behind the same window.

**Fix.** A replay that has had no answer for 10 s starts again with a probe.

**Cost.** On a link that takes over 10 s for one window, that is sent twice.

**Test.** Seed 41043 in `TestSeedsThatOnceFailed`.
