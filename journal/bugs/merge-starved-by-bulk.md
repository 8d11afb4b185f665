# A component behind several sources of large values never ran

**Found by** the simulator, once its distant stories had their large values back: in seed 34 of `far-link` and 77 of `far-hosts`.

**How it showed.** A fold of five inputs took nothing for over a minute, while those inputs went on saving values. No host was down.

**Cause.** A large step stops its component, and those after it on that host, until it has landed. Each source went on as soon as its own had. While their steps overlapped, one was always on its way, so the component that they all feed was never free.

**Fix.** A component that a landing leaves with work is owed a turn. Until it has had that, those before it ship nothing new (`runner/bulk.go`). Their small values pass.
They wait only for a landing or a round, so two components of a loop cannot wait for each other.

**Cost.** Such a source waits for the others' steps too, and makes its call again.

**Test.** `TestAMergeGoesOnWhileItsSourcesShipByTurns`, in which 1 of 40 values came out before.
