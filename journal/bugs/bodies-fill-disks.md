# Bodies that shared hosts each took the headroom

**Found by** an independent tester (a model), on shared hosts.

**How it showed.** Fourteen empty Bodies were sent one value of 15 MB each. All were saved until the three disks had no byte free, and no store opened again.

**Cause.** The last 64 MiB are the host's, but each Body could still take 1 MiB of them, and then one more value of any size.

**Fix.** A send is refused if its large values pass what the disks have room for. Once a majority of the holders has under 32 MiB free, a Body takes no values at all, and what is left serves reading and deleting.

**Cost.** On such disks even values that would just pass through are refused.

**Test.** `TestManyBodiesDoNotEachTakeTheHeadroom`.
