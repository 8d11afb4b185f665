# Sealing large values killed a leader of 128 MiB

**Found by** an independent tester (a model), on real hosts.

**How it showed.** Two hosts of 128 MiB were enrolled with a co-op, and got values of 15 MiB one at a time. The kernel killed the leader, which it did not with a third holder at home.

**Cause.** The checksum was appended to a sealed blob that had no room for it, which copied it into a quarter more. So one value took 49 MiB at once.

**Fix.** The room is made beforehand, and a value takes 30 MiB. The leader was killed in two of three runs before, and in none of four after. Nothing else was changed, so the margin at that size is probably small.

**Test.** `TestASealedBlobIsMadeInOnePieceOfMemory`.
