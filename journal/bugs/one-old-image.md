# One old disk image lost a saved value on default settings

**Found by** an independent tester (a model), on holders.

**How it showed.** `c` slept, and `a`'s disk was imaged. `b` slept, and `a` and `c` saved a value. `c` slept again, `a` started from the image, and `b` woke. The Body went on without the value.

**Cause.** A rebooted holder did not wait for one that the newest plan had away. But the newest plan that the image and `b` knew was an old one.

**Fix.** `strict-roll-call` is the default. The stored setting now names the lax rule, so existing Bodies change too.

**What failed.** Sparing a clean reboot the wait [let an image in again](../disk-rules.md#a-clean-stop-cannot-shorten-the-wait).

**Since then** a clean reboot is spared the wait by a [farewell](../farewell.md), and the story `reboot-while-asleep` requires that. What follows is true of a power cut, and its story is `lax-reboot-while-asleep`.

**Cost.** A holder that reboots while another of three is away waits until that one returns, or for `vouch`. Short faults hardly show it: a client was refused for such a wait in 0 of 400 `chaos` runs and 2 of 400 `churn` runs, under either rule. In that story on default settings it is every run, for as long as the sleep lasts.

**Test.** `TestTheOwnerChoosesWhomARebootWaitsFor` and the transcript `restarts.txt`, which failed before, and the model's strict worlds. `TestAMajorityServesAfterAPowerCutWithoutTheThird` and `TestAMajorityServesAfterARebootWhileTheThirdSleeps` show the price, as expected failures. Odd seeds of every story keep the lax rule, under which fewer waits are excused.
