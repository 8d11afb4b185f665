# One Body's relay keeps another Body's members apart

**Found by** an independent tester (a model), on co-ops and shared hosts. It is still open.

**How it shows.** Two hosts shared two Bodies, of which one named a relay. Their direct link dropped five times, for 1.5 s each. In the other Body they met again after 0.5, 2.5, 6.5, 14.5 and 30 s.
That Body then lost its third holder, and refused values for 27 s. With no relay it took 1 s.

**Cause.** Two hosts have one session, and a relayed one carries only the Bodies that name a relay. `Transport.seekDirect` doubles its pause, up to 64 s, for each direct session that ended young, even while a Body has no channel.

**No fix has been tried.** The pause could stay at a second while the session leaves out a Body that both hosts share.

**Test.** `TestABodyWithoutARelayIsBackSoonAfterItsLinkHasDroppedFiveTimes` is marked to fail.
