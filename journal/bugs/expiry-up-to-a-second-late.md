# A command can outlive its expiry by up to a second

This is open, and `3b4e5495` has it too.

**Found by** an independent tester (a model), on three real hosts at 3,000 messages a second. A message with an expiry of 2 s was repeated after 1.9 s, and reached a subscriber whose host had been cut off after 2.6 s.

**How it shows.** A button's host is paused, and the button repeats its press at another host. In the last row it waits instead. Nothing is reported.

| The `mqtt_out`'s `expiry` | The lock hears it after |
|---|---|
| 0.2 s | 0.71 s |
| 1.1 s | 1.81 s |
| 2.1 s | 2.81 s |
| 0.2 s, with no repeat | 0.82 s |

**Cause.** [Waits on the way to the leader](broker-outage-keeps-old-command.md) are counted coarsely, by `brokerlink.LateAge`. `waitOfRepeat` rounds a repeat's down to whole seconds.
A host counts a wait of under a second as none, and a longer one in quarters of a second, rounded down. Each wait is rounded by itself, so several can add up to more.

**A fix** must count each wait as it was measured. To round up would make a fresh repeat expire. A session's trail keeps whole seconds, so it would need finer dates too.

**Tests.** `TestARepeatsWaitCountsInFull` and `TestAWaitOfUnderASecondAtAHostCounts` are marked to fail.
