# A holder that was back for a moment every few seconds was never swapped

**Found by** an independent tester (a model), by reading the code, and then shown in the simulator.

**How it showed.** A holder ran for under a second in every five. A fit standby never took its place, so the Body mostly survived a loss fewer.

**Cause.** Each return restarted the ten seconds after which a holder is swapped.

**Fix.** A holder that leaves again within 2 s carries on its last absence.

**Test.** The story `fleeting-holder` failed 10 of 10 seeds, and now none of 40.
