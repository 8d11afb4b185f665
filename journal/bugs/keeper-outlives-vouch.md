# An image of a clean stop lost a saved value, through the rule that shortened its wait

**Found by** an independent tester (a model), on the fixes to disks and reboots.

**How it showed.** A holder stopped cleanly, named a keeper, and was imaged. The keeper went off, the owner truthfully vouched for the original, and it saved a value with the third. Later the keeper alone cleared the image, and the Body forked. Forty restarts of the image's process did the same with no `vouch`.

**Cause.** The rule rested on no start acting before the keeper had answered, and a `vouch` lets one. The keeper's refusal also rested on a chain that keeps 12 boots.

**Fix.** The rule, which was never released, is [undone](../disk-rules.md#a-clean-stop-cannot-shorten-the-wait).

**What failed.** Ending the name after a few starts would mend the second case only. Letting the keeper count only if it had been awake throughout leaves a split with a `vouch`, and lets a timer decide.

**Cost.** A clean reboot beside a sleeping holder waits, like any other.

**Test.** The tester's two scripts pass. In the project, the model's strict worlds and the story `strict-roll-call` guard the rule that is left.
