# A refusal said that no live member offered what a running host did

**Found by** the audit, and shown again by an independent tester (a model), on the record of faults.

**How it showed.** One link between the leader and the only host with a display flapped. Two plans in 15 cuts refused its component as "no live member offers display", while others heard that host.

**Cause.** The leader knows only who answers it, and the reason called all others dead. The checker took the plan's own list of hosts for the truth, so it agreed.

**Fix.** If a member that could run the component has not answered, the reason says that, and names it: "it needs display, and the leader has no answer from tv". "No live member offers" is left for when no other member does.
The simulator now tells the checker which hosts run, and which no fault has touched for 5 s. Either reason is a violation if that record contradicts it.

Waiting for others' word before each plan was not built: it adds half a trip to every true loss, and no wait proves a host dead.

**Cost.** The words of the commonest refusal changed. A host whose link falls is still planned out until its tunnel opens.

**Test.** `TestAReasonNamesAMemberThatMayBeLive`, and every story of the simulator.
