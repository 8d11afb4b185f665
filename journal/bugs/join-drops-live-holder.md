# A join swapped out a running holder, and kept the dead one

**Found by** an independent tester (a model), on holders.

**How it showed.** A server died, and its replacement joined within 10 s. The holders became the dead server, the new one and a board. The phone gave up its replica, and the next loss stopped the Body.

**Cause.** A holder that had only just gone quiet ranked above a stand-in whose seat a better member wanted, and a stand-in is not asked again for five minutes. A running holder that only dials out could be dropped in the same way.

**Fix.** While any holder is unfit, none that is fit gives way to a member that is merely of a better kind, and a running stand-in keeps its replica. The newcomer takes the dead holder's seat after 10 s.

**Cost.** A stand-in, or a holder with a full disk, is relieved only once the others are fit.

**Test.** The story `join-beside-a-loss` failed 20 of 20 seeds before, and none of 60 after. The enumeration of choices found one more case in the first fix: growing from three to five still dropped a fit holder for a quiet one.
