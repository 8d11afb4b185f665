# A token's vouch waited five seconds for a leader that could not come

**Found by** `bodylab fleet --seed 7302 --bodies 40 --full 0 --processes 50 --scenario churn --calm 4s --duration 100s`, in which one Body stayed stuck.

**How it showed.** One of three holders rebooted while another had lost its disk, which is [the wait that the manual describes](one-old-image.md).
Its owner vouched again and again, gave each request 3 s, and was told only that no answer had come. No vouch took effect.

**Cause.** Since [the fix for revoked tokens](revoked-token-vouches.md), a token's vouch first waited 5 s for a leader to judge it. In this wait there is none, so any shorter timeout failed.

**Fix.** The member asks for 1 s, in which one that has slept reads what it missed. If a majority of the holders is then in reach and waiting for the owner, the vouch goes ahead.
Otherwise it asks for the rest of the 5 s. Giving the lab's owner 10 s also passed, but was not kept: the Body served nothing for those seconds.

**Cost.** A member that woke in such a wait, and hears no news for 1 s from sessions that still look open, admits a token that was revoked meanwhile. Before, that took 5 s of the same. [A canvass](revoked-token-vouches-unheard.md) has since replaced both waits.

**Test.** `TestATokenVouchesWithoutWaitingForALeaderThatCannotCome`, which failed before. The fleet's run passes unchanged.
