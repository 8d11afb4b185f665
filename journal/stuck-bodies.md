# The Bodies that ended the whole fleet's run owing values

**The question, written before the runs on six machines.** Five cores did not show the false stalls of the whole fleet, since each process there has a fifth of its load.
With 120 Bodies and 10 processes on each of six machines, one of which is starved, is `3b4e5495` better than today's build, and does any Body still end owing values?
