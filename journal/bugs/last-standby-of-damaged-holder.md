# Removing the last standby deleted the only sound copy

**Found by** an independent tester (a model), reading the latest fixes. A developer then showed it on real hosts.

**How it showed.** A lone holder had four bad bytes, unread, in its state. Its standby was removed and deleted its copy. The holder then met the damage, and the Body was lost.

**Cause.** Only a change of holders waited for [a reading](shrink-to-damaged-holder.md) of the copy that stays.

**Fix.** A lone holder reads back its copy before its last running standby goes. It mends large values from that standby.
Other damage ends its store, and the standby keeps its copy for `recover`.

**What lost.** Waiting for a standby that is away, which may have been stolen.

**Cost.** That removal waits for one reading of the holder's store. Damage then stops the Body, even in a file that would soon have been freed.

**Test.** `TestTheLastStandbyOfADamagedHolderKeepsItsCopy` and `TestTheLastStandbyMendsALargeValueBeforeItGoes`, which failed before.
