# An image from when the Body had one holder forks it (open)

**Found by** an independent tester (a model), on the fixes to disks and reboots.

**How it shows.** A card is imaged after setup, before the third member joins. It is restored later, and starts 3 s before its network. It saves a plan alone, and when it meets the others all stop with "two histories". Only `recover` goes on.

**Cause.** The image knows of one holder, itself. It sees [just what an honest lone holder does](../disk-rules.md#what-no-rule-can-catch).

**What was tried.** On paper. A lone holder that waited for other members would stop every Body of one or two at each reboot, and an image of a Body of one knows none. The other two could go on without it, since they can refute its boot.
But it may have told clients that values were saved, and going on would hide that loss behind a healthy Body. The manual now names the case.

**Test.** `TestAnImageFromWhenTheBodyHadOneHolderForksNothing` is an expected failure.
