# One old disk image lost a saved value on default settings

**Found by** an independent tester (a model), on holders.

**How it showed.** `c` slept, and `a`'s disk was imaged. `b` slept, and `a` and `c` saved a value. `c` slept again, `a` started from the image, and `b` woke. The Body went on without the value.

**Cause.** A rebooted holder did not wait for one that the newest plan had away. But the newest plan that the image and `b` knew was an old one.

**Fix.** `strict-roll-call` is the default. The stored setting now names the lax rule, so existing Bodies change too.

**What failed.** Sparing a clean reboot the wait [let an image in again](../disk-rules.md#a-clean-stop-cannot-shorten-the-wait).

**Since then** a clean reboot is spared the wait by a [farewell](../farewell.md), and the story `reboot-while-asleep` requires that. What follows is true of a power cut, and its story is `lax-reboot-while-asleep`.

**Why no rule can spare a power cut.** Take holders `a`, `b` and `c`, and two histories.

1. All three lose power. `a` and `b` start again.
2. `b` loses power, and at that moment `a`'s process is killed and its disk is imaged. The process starts again, and saves a value with `c`, as it must, since only one holder is lost. Then `c` goes off, `a` boots from the image, and `b` starts.

In the end `a` and `b` have the same bytes in both, no memory, and no word from `c`. Whatever serves in the first loses that value in the second. Writing more, or writing to all three while all are up, changes nothing, since the image has it too.
Only a counter that is not on the disk could tell them apart, such as a TPM's, and a plain Pi has none.

If `c` is a laptop that was asleep beforehand, the second history has it wake, and save the value with `a` while `b` is off. A rule could forbid that, by binding `a` and `b` to each other for the night, and would then outlast the power cut.
But a server that died in the night would leave the other two stopped for good. That trades a wait which ends when the laptop wakes for one that only the owner can end, and breaks the promise that any one holder may be lost.

**Cost.** A holder that reboots while another of three is away waits until that one returns, or for `vouch`. Short faults hardly show it: a client was refused for such a wait in 0 of 400 `chaos` runs and 2 of 400 `churn` runs, under either rule. In that story on default settings it is every run, for as long as the sleep lasts.

**Test.** `TestTheOwnerChoosesWhomARebootWaitsFor` and the transcript `restarts.txt`, which failed before, and the model's strict worlds. `TestAMajorityServesAfterAPowerCutWithoutTheThird` and `TestAMajorityServesAfterARebootWhileTheThirdSleeps` show the price, as expected failures. Odd seeds of every story keep the lax rule, under which fewer waits are excused.

**Closed.** What is left is a limit that no system could remove, so [the promises](../../docs/promises.md) state it, and it is no longer listed as a bug. Its marked tests were deleted; `3b4e5495` has them.
