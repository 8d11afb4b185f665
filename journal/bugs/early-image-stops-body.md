# An image from when the Body had one holder forks it (open if it had no standby)

**Found by** an independent tester (a model), on the fixes to disks and reboots.

**How it shows.** A card is imaged after setup, before the third member joins. It is restored later, and starts 3 s before its network. It saves a plan alone, and when it meets the others all stop with "two histories". Only `recover` goes on.

**Cause.** The image knows of one holder, itself, so its roll call asked nobody.

**Fix.** A lone holder that reboots waits for its standby, which would have been a holder had the Body grown, and so gives the image away. `vouch` and `strict-roll-call false` end the wait.
The standby's log sets no vote guard: a leader sends before it syncs, so after an honest power cut that log can be the longer one.

**What is left.** An image with no standby, or whose standby slept while two newer members held. It sees [just what an honest lone holder does](../disk-rules.md#what-no-rule-can-catch),
so a rule that stopped it would stop every Body of one at each reboot. In the simulator, with the wait, 0 of 5 seeds fork with a standby and 5 of 5 without.
The others could go on without the image, but it may have told clients that values were saved, and a healthy Body would hide that loss.

With `strict-roll-call false` a lone holder still waits for nobody, since that setting is the released rule. A tester showed the fork there, which the manual's table had left out.

**Cost.** A Body of two that both offer `storage` stands still if its holder reboots while the other is away, as one of three does.

**Test.** `TestAnImageFromWhenTheBodyHadOneHolderForksNothing`, which failed before, and `TestALoneHolderThatRebootsWaitsForItsStandby`. `TestAnImageFromWhenTheBodyHadOneMemberForksNothing` is an expected failure.
