# A host that returned buffered the large values of all its Bodies at once

**Found by** an independent tester (a model), on hosts that carry many Bodies.

**How it showed.** A standby in 20 Bodies, each with `allow memory 4MiB`, caught up on two values of 12 MB in each. It took 620 to 660 MiB.

**Cause.** Each Body's rooms for blobs had a fixed size, and each kept its last blob for 30 s.

**Fix.** The rooms follow the Body's share. That is not enough, since a room must take one blob of any size. So a blob that is only being caught up on borrows its memory from an eighth of the host's budget, and returns it once sealed. Blobs that are being saved or read never borrow, so no live work waits for another Body. The same run now takes 156 MiB.

**Cost.** Bodies catch up in turns, and those on thin links can delay the others' catching up.

**Test.** `TestStoresOfOneHostCatchUpInTheMemoryThatTheyShare`, which fails without the borrowing.
