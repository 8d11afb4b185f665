# Nobody was elected if a needed disk took over a second for each sync

**Found by** an independent tester (a model), on sleepers and disks.

**How it showed.** One of three holders had such a disk, and the leader died. The other two saved nothing in 40 s, through 22 campaigns. A lone host lost 44 of its own elections in a minute.

**Cause.** A disk counts as working until it has been silent for 2 s, but a campaign was given up after 1 s at most, before the vote was saved.
Also, a write's wait behind another counted as a stall. So a busy disk of that speed dropped in and out of the majority, and each new leader resigned.

**Fix.** A holder is not free to campaign while its term is unsaved. A candidate that has a majority's votes waits for as long as one of those voters is not free.
That goes by what holders announce anyway, so no timer grew. A stall now counts from the disk's last finished write.

Waiting for the votes alone was tried first, and not committed. It passed the tester's scripts, whose Body is idle. Under load in the simulator, leaders were then elected and resigned in turn for over 25 s.

**What is left.** Recovery takes one campaign, but a vote, a first entry, a plan and a value are four syncs in a row, which passes 5 s once each takes 1.25 s.
With 1.35 s on average, six simulated runs had their plan after 5.0 to 7.7 s.

**Cost.** A disk with syncs of 1 to 2 s stays in the majority, and is no longer named as stalled.

**Tests.** `TestAnElectionWaitsForAVoteThatIsSlowToBeSaved`, which failed before. `TestALeaderIsReplacedSoonBesideAVerySlowDisk` is an expected failure.

**A bug of this fix.** A second tester (a model) gave one of five holders such a disk. It no longer counted as stalled, so it could win the election, and recovery took 5.9 to 10.9 s in place of 1.2.
A follower whose writes take a second is now unwilling to lead. That run takes 1.2 s again, and `TestAHolderWithAVerySlowDiskLetsAnotherLead` failed before.
