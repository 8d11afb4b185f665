# Two paths of one source change places if only one passes a join

**Found by** an independent tester (a model), with a record of requests. It is still open.

**How it shows.** One path of a door joins a second door, a longer path does not, and both reach one panel. After an outage of the first door's host, the longer path comes first. `776ca872` does that too.
If the longer path is a gate that reads both doors itself, no fault is needed: 81 to 137 of 2,000 values swapped in four runs, and none did in `776ca872`.

**Cause, from reading.** A join that takes a newer value first moves the older one's origin behind it (`unit.inTurn`). The same value keeps its origin on the other path, and so wins where they meet.
The form without a fault probably came with [the order at gates](stuck-value-overtaken-before-a-gate.md): a gate now sorts its sources, while another join still takes them as they come. That fix stays, since without it a disarmed alarm fires.

**No fix has been tried.** A join on the way to a meeting could ask the leader as a gate does, which should end the form without a fault.

**Test.** `TestAPathThroughAJoinStaysAheadOfALongerOneAroundIt` is marked to fail, and plays the outage.
