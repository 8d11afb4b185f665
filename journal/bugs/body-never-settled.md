# One Body of 6,400 never settled

**Found by** the large run of the fleet, once. It was never reproduced.

**How it showed.** The Body delivered everything, but was not settled for its last 17 s. That points to a holder that stayed unfit.

**Cause.** Not known. Three ways to stay unfit have since been fixed: waiting for the snapshot of a leader that had stepped down (`19e90b7`), [a mark that kept moving](slow-standby-never-swapped.md), and [a copy that yields to the load](copy-never-finishes.md).

**Why no test saw it.** The simulator's idea of a settled Body left fitness out. Every run must now end with every replica fit in every member's status. None of seeds 1 to 5,000 failed that.
