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

**Cost.** Each holder of such a Body makes one failed dial every 5 s, for good.

**Test.** `TestAnEarlyImageOfARemovedFounderIsFoundOut` was marked to fail, and `TestAnEarlyImageOfARemovedFounderStops` shows the same with real hosts.

## An image at another address

We had written that nobody can call an image at another address. That was wrong, and so was the belief that only removed members were affected. A host without peers never opened its mDNS socket, so even the image of a *present* member could not be found.
On a network of namespaces, such an image ran on at a new address with the Body's identity. Both sides saved values, and `health` passed on both.

**Fix.** A lone holder answers by mDNS. The holders at home ask for the keys of the last 32 removed members and of the founder, and knock once wherever one answers. Members that are merely missing were asked for already.
Questions are repeated at pauses of up to a minute, in which the image would run alone. So a lone holder also answers once unasked, whenever it comes onto a network.

| With | Time from its start until the image stopped |
|---|---|
| Neither | It still ran after 60 s, in all three tests. |
| Both | 0.36 to 0.40 s, in the same three |

| Option | Why it lost |
|---|---|
| Record which members were ever alone, and ask only for those | It needs a new record, and misses every earlier removal. Asking for all takes three packets a minute at most. |
| Knock every 5 s at each address that has answered | A removed host that lives on in another Body would be called for good. |
| Keep the socket open once it has been opened | Every Body begins with one holder, so hosts that share one machine would all use multicast. |

**What no design can do.** An image that no packet reaches runs on, and any image runs until the first does. It has the disk, and gets the messages, of an honest lone holder after a reboot, and that one must run.
Without multicast, only a present member and the founder are called, at their last addresses. Only the image's own host reports the stop of a removed member, since the true Body has no member to name.

**Cost.** A lone holder has UDP port 5353 open, and shows its key to each network that it joins. `--mdns=false` turns that off.

**Test.** `TestAnEarlyImageOfAMemberStopsAtAnotherAddress`, `TestAnEarlyImageOfARemovedFounderStopsAtAnotherAddress` and `TestAnImageOfARemovedMemberThatWasOnceAloneStops` all failed before. The second replaces a marked test on loopback, which has no multicast.

## An image beside its original

An independent tester (a model) started such an image while the member that it was taken from still ran, as with a cloned virtual machine. It saved 312 values alone in 75 s, and neither side reported anything.
Holders asked only for members that were missing, and this one was not.

**Fix.** A member with a replica also asks for those that joined before it, and knocks wherever one of them answers from another address than that of its link. The image then stops in about 2 s.
Only listening for the image's own announcement would send nothing, but would miss an image for good if that one packet were lost.

**Cost.** A question a minute from each such member, its answers, and one knock a minute at a member that has two addresses on the network.

An image that still runs release `3b4e5495` opens no mDNS socket, so no packet reaches it at a new address.

**Test.** `TestAnEarlyImageStopsBesideTheMemberThatItIsOf` failed before.
