# `recv | head` repeated values after an election

**Found by** an independent tester (a model), once, with a leader killed behind a slow link. That run was not repeated; its log puts the three repeats at the end of a 6 s election.

**How it showed.** With no majority just as a reader closed, `Close` failed at once, and the next reader got the values again. `recv` spoke only of its closed pipe.

**Cause.** The last acknowledgement was an ordinary request, which is refused as soon as no member has a majority.

**Fix.** It is tried until its deadline, for 30 s at most. If it still fails behind a closed pipe, `recv` says that.

**Cost.** Without a majority, a `recv` that owes an acknowledgement takes that long to end. A second Ctrl-C ends it at once.

**Test.** `TestTheLastAcknowledgementOutlastsALostMajority`, which failed before.
