# A Body stood still while a holder that it needed kept stalling

**Found by** reading [the logs of the whole fleet](../stuck-bodies.md).

**How it showed.** One of three holders was gone, and another's writes often took over 2 s. The third was elected, gave up the lead a few seconds later, and was elected again, for minutes.
The Body saved next to nothing, and so could not replace the holder that it had lost. In the simulator, with syncs of 1.9 to 3.1 s, six of six runs had not replaced it after 20 minutes.

**Cause.** A disk counts as stalled after 2 s, and a leader resigned without a majority of working disks. But the next election needs that same disk for a vote, a first entry and a plan, and each of those writes could end the new term.

**Fix.** A leader stays if stalled disks in touch are all that it lacks, and no majority could form without it and them. It refuses new values meanwhile, and names those disks. The same six runs took 32 to 83 s.
Of 24 runs that gave the leader each role in turn, half took under 61 s, and the slowest 7 minutes.

**What is left.** A leader whose own disk stalls still resigns, since the others may be a majority without it. An election beside such a disk [is still slow](slow-disk-elects-nobody.md).

**Tests.** `TestAHolderIsReplacedWhileAnotherKeepsStalling` and `TestALeaderNamesTheStalledDiskThatItWaitsFor`, which fail without the fix.
