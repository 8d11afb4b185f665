# The Body drafted a stand-in that had no room for it, and then refused every value

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A Body of 95 MiB lost a holder to `remove`. Of two members that could stand in, it chose the one with `allow disk 8MiB`, which rightly declined the copy.
`remove` never ended, every send was refused at the limit of 8 MiB, and `status` advised freeing space on a disk that had 68 GB.

**Cause.** The choice looked only at whether a disk was full. Any member with a replica id bounds the Body, whether or not it has the data.

**Fix.** A member gets no replica id while its share or its room is less than the Body stores, whether it offers `storage` or not. Among the others, one that would leave it little room comes last.
The leader announces those that it needs and cannot use, so every `status` shows their disks as *too small* and names `allow disk`.

**What lost.** Leaving a replica without data out of the limit. The leader cannot see that while the member is away, so its sleep would have stopped the Body.

**Cost.** A Body whose only spare member is too small stays without a third holder, where it used to stop.

**Test.** `TestAMemberWithoutRoomForTheBodyIsNotAskedToHold`, which failed before.
