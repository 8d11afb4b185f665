# `remove` handed a Body to a host on which another Body's state was damaged

**Found by** a developer (a model), testing another's fix on real hosts.

**How it showed.** A standby of two Bodies had four bad bytes in the state of one. It became the other's only holder, met the damage and set its store aside. None of 200 saved values could be read.

**Cause.** [The heir read back](heir-with-damaged-state.md) only the state of the Body that it took. All Bodies of a host share one store.

**Fix.** It reads the state of all. Handovers at the same time share one reading.

**Cost.** A change to a single holder waits for that reading, and so does a host that is stopped during it.

**Test.** `TestAProofFindsDamageInAnotherShare`, which failed before.
