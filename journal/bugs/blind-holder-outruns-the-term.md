# A remote holder that rebooted never followed its home again

**Found by** the simulator's [mixture](../mixture.md), in one of about 2,000 seeds.

**How it showed.** After a power cut, a blind holder stayed unfit for the minute that was watched, with every host up. Its sealed copy got nothing new, and it lost its seat.

**Cause.** By its own view it had no seat, and it heard two of the three holders at home before the third. So it began the second round of its roll call, and entered that round's new term. The home heeds a blind holder's term only while one of its own is away, and none was.
The holder then dropped each append as being from an earlier term, until the home had held enough elections to pass it. We had [reasoned](../blind-holder.md) that a blind holder never needs a second round, which is true only with a seat.

**Fix.** It still asks for the term, but enters it only once enough holders have, which is when that round can first count. What it acknowledges until then is on its disk. To heed the term instead would let a false holder depose every leader.

**Test.** `TestABlindHolderThatRebootsOutOfOneHoldersReachFollowsAgain` cuts one link during the reboot, and failed before.
