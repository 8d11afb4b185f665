# A relay that hung delayed a direct connection by 10 s

**Found by** an independent tester (a model), on co-ops and shared hosts.

**How it showed.** Of three holders on one network, only the server listened. It was restarted while the relay was paused, and the Body refused values for 9.7 s after it was back. With the relay dead instead, that took 0.1 s.

**Cause.** A round of dials ended only when every address had answered or timed out. The server's own address refused at once, and was not tried again during the 10 s that the relay's handshake may take.
Any address that hung had that effect, also on an address learnt meanwhile, and on the search for a direct way beside a relayed session.

**Fix.** While a round lasts, it looks once a second for addresses that have failed or are new, and tries those (`dialRound`). The tester's case now takes 0.7 s.

**What lost.** Ending each round after a second, with its slow dials left running, was not built. It would have left gaps between the dials of an address that swallows packets, and so noticed a healed link later.

**Cost.** An address that refuses gets a dial each second while another hangs.

**Tests.** `TestARelayThatHangsDelaysNoDirectSession` failed before. `TestARoundOfDialsGoesOnBesideAnAddressThatHangs` counts the tries.
