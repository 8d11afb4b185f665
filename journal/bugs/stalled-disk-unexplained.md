# A stalled disk showed neither in `status` nor in a refusal

**Found by** an independent tester (a model), on real hosts.

**How it showed.** The only member that offered both `storage` and `x` had a stalled disk. The others listed it as up, with no note, and refused a component because "no single live member offers all of storage, x".

**Cause.** A member announced a disk that was full, broken or behind, but not one that had stalled. And a refusal named a withdrawn offer only if no other member made that offer.

**Fix.** Every member shows such a disk as *stalled*. A refusal names each member that would do but for what it has withdrawn, and gives that member's reason.

**Tests.** `TestReasons` and the story `full-disk-shows`. Both failed before.
