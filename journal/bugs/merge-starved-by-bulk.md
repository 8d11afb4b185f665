# A component behind several sources of large values never ran

**Found by** the simulator, once its distant stories had their large values back: in seed 34 of `far-link` and 77 of `far-hosts`.

**How it showed.** A fold of five inputs took nothing for over a minute, while those inputs went on saving values. No host was down.
On three real hosts, 80 ms apart, four maps each made values of 400 kB for a merge. In 12 s, none of 149 came out. With the fix 33 of 148 did, at most 1 s apart, so that load is still more than passes. With no delay on the links, all came out either way.

**Cause.** A large step stops its component, and those after it on that host, until it has landed. Each source went on as soon as its own had. While their steps overlapped, one was always on its way, so the component that they all feed was never free.

**Fix.** A component that a landing leaves with work is owed a turn. Until it has had that, those before it ship nothing new (`runner/bulk.go`). Their small values pass.
They wait only for a landing or a round, so two components of a loop cannot wait for each other.

**Cost.** Such a source waits for the others' steps too, and makes its call again. In 450 seeds of `harsh-pieces`, one run was late with the fix and one without; 7 recoveries took over 3 s, for 3.

**Test.** `TestAMergeGoesOnWhileItsSourcesShipByTurns`, in which 1 of 40 values came out before.

## A source that also goes round the merge

In seed 7032451 at `c5b0c17c`, a merge took no value for 10 s, until a plan happened to come. Two inputs kept sending it values that the run treated as large, and one of them also fed a `fold` behind the merge.
All were on one host. The merge was stopped in nearly every round that we logged, while 122 shipments of other components went out.

By our reading, the merge gets its turn, but must then let the `fold` have one before it may ship. Meanwhile an input ships again, which stops both, and leaves the `fold` owed another turn.

**Fix.** A component that must wait to ship has not had its turn, so those before it now wait for it too, and it is owed its turn when it is let go. Only an earlier component waits for a later one, so a loop cannot wait for itself.

**Test.** In `TestAMergeGoesOnThoughOneOfItsSourcesAlsoGoesRoundIt`, one value came out before, and 54 of 60 do now.
