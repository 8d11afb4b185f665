# One Body's relay kept another Body's members apart

**Found by** an independent tester (a model), on co-ops and shared hosts.

**How it showed.** Two hosts shared two Bodies, of which one named a relay. Their direct link dropped five times, for 1.5 s each. In the other Body they met again after 0.5, 2.5, 6.5, 14.5 and 30 s.
That Body then lost its third holder, and refused values for 27 s. With no relay it took 1 s.

**Cause.** Two hosts have one session, and a relayed one carries only the Bodies that name a relay. `Transport.seekDirect` doubled its pause, up to 64 s, for each direct session that ended young, even while a Body had no channel.

**Fix.** The pause stays at a second while the session leaves out a Body that both hosts share. That is asked each second, so it also holds for a Body that starts, or gives up its relay, during a long pause.
The hosts now meet 0.5 to 0.6 s after each drop, and the loss of the third holder costs 1.1 s.

**Cost.** Such hosts keep returning to a direct link that keeps dropping, so the Body with the relay gets new plans at each drop, where it would have stayed on the relay.

**Test.** `TestABodyWithoutARelayIsBackSoonAfterItsLinkHasDroppedFiveTimes` failed before.
