# An image from when the Body had one holder forked it, and stopped every host

**Found by** an independent tester (a model), on the fixes to disks and reboots.

**How it showed.** A card is imaged after setup, before the third member joins. It is restored later, and starts 3 s before its network. It saves a plan alone, and when it meets the others all stop with "two histories". Only `recover` goes on.

**Cause.** The image knows of one holder, itself, so its roll call asked nobody.

**Fix.** A lone holder that reboots waits for its standby, which would have been a holder had the Body grown, and so gives the image away. `vouch` and `strict-roll-call false` end the wait.
The standby's log sets no vote guard: a leader sends before it syncs, so after an honest power cut that log can be the longer one.

**What is left.** An image with no standby, or whose standby slept while two newer members held. It sees [just what an honest lone holder does](../disk-rules.md#what-no-rule-can-catch),
so a rule that stopped it would stop every Body of one at each reboot. In the simulator, with the wait, 0 of 5 seeds fork with a standby and 5 of 5 without.

With `strict-roll-call false` a lone holder still waits for nobody, since that setting is the released rule. A tester showed the fork there, which the manual's table had left out.

**A second fix.** The fork cannot be prevented, but it need not stop the true Body. When histories meet and one was made by a lone holder, only that side stops (`restart/histories.go`).
It keeps its disk, and both sides report `old-image` until the member is removed, so that a healthy Body does not hide the loss. The others know it only in memory, and hear it again from the image after a restart.

Testing that turned up a worse case, in which the two never met. A member that the image does not know gets in by proving that it joined later, which is judged by the height of the history.
An image that had saved enough records alone refused that proof, and ran on unnoticed. Now a member's signature for a join that a lone holder's history never had stops it too.

| Option | Why it lost |
|---|---|
| A Body of one waits for `vouch` after each reboot | A home with one machine must come back from a power cut unaided. |
| Refill the image, as for any stale disk | What it told clients was saved would be deleted unread. |
| Stop the side with the shorter history | Either can be the longer. |

**Cost.** A Body of two that both offer `storage` stands still if its holder reboots while the other is away, as one of three does.
An image is not found out if the true Body has removed its member, since nobody dials it then. Nor is one that has run past the joins, in a Body that had already removed 16 members, unless a member that it knows reaches it.

**Test.** `TestAnImageOfALoneHolderWaitsForItsStandbyAndForksNothing` and `TestALoneHolderThatRebootsWaitsForItsStandby` are for the first fix. `TestOnlyTheImageOfALoneHolderStopsWhenItMeetsTheBody` and
`TestALoneHolderThatHasForgottenAJoinStopsAndSaysSo` are for the second. They replace a marked test that required no fork at all.

**Still open.** `TestAnEarlyImageOfARemovedFounderIsFoundOut` is marked to fail. That image knows no other member, so only a call from the true Body could stop it. Members could keep dialling the last addresses of a removed founder,
which a view does not keep. That has not been built.
