# The whole fleet beside the release, and the density that is clean

**The questions, written before the runs.** [Six machines](stuck-bodies.md#was-it-a-regression) could not tell whether today's build is worse than `3b4e5495` under overload, since one machine's bad minute decides a run there.
A hundred machines average that out. So both builds run all 12,000 Bodies on the same 800 cores, one after the other, with a closing of 100 s that tells late from stuck.

Fifteen Bodies a core will probably miss again. Three groups of five machines therefore run 10, 7 and 4 a core, to find the highest density that has no violation over a real network.
