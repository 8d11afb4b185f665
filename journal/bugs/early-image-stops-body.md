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
An image is not found out if it has run past the joins, in a Body that had already removed 16 members, unless a member that it knows reaches it.

**Test.** `TestAnImageOfALoneHolderWaitsForItsStandbyAndForksNothing` and `TestALoneHolderThatRebootsWaitsForItsStandby` are for the first fix. `TestOnlyTheImageOfALoneHolderStopsWhenItMeetsTheBody` and
`TestALoneHolderThatHasForgottenAJoinStopsAndSaysSo` are for the second. They replace a marked test that required no fork at all.

## A removed founder

An early image of a founder that had since been removed ran on as a second Body. It knows no other member, and nobody dialled it any more.

**Fix.** From version 5, the record that removes the founder keeps its key and addresses. The holders at home knock there every 5 s with the proof of their own join, which already stops a lone holder that has not heard of it.
A host makes one such call at a time, however many Bodies it has. The call goes no further than TLS unless the founder's key answers, and then shows only the proof and the height and hash of the history.

**What is left.** Nobody can call an image that is at another address, or that only dials out. It has the disk, and gets the messages, of a founder that never let anyone join and has rebooted, and that one must run.
The same holds for a founder that was removed before version 5, whose address was not kept. A later member that was once the Body's only member is not called either.
Only the image's own host reports the stop, since the true Body has no member to name.

**Cost.** Each holder of such a Body makes one failed dial every 5 s, for good.

**Test.** `TestAnEarlyImageOfARemovedFounderIsFoundOut` was marked to fail, and `TestAnEarlyImageOfARemovedFounderStops` shows the same with real hosts.
`TestAnEarlyImageOfARemovedFounderStopsAtAnotherAddress` is marked to fail.
