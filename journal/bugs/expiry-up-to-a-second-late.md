# A command can outlive its expiry by up to a second

**Found by** an independent tester (a model), on three real hosts at 3,000 messages a second. A message with an expiry of 2 s was repeated after 1.9 s, and reached a subscriber whose host had been cut off after 2.6 s.

**How it shows.** A button's host is paused, and the button repeats its press at another host. In the last row it waits instead. Nothing is reported.

| The `mqtt_out`'s `expiry` | The lock hears it after |
|---|---|
| 0.2 s | 0.71 s |
| 1.1 s | 1.81 s |
| 2.1 s | 2.81 s |
| 0.2 s, with no repeat | 0.82 s |

**Cause.** [Waits on the way to the leader](broker-outage-keeps-old-command.md) were counted coarsely. The broker rounded a repeat's down to whole seconds.
A host counted a wait of under a second as none, and a longer one in quarters of a second, rounded down. Each wait was rounded by itself, so several could add up to more.

**Fix.** Each of those waits is counted in milliseconds. A message that follows a silence is also dated by the kernel, which shows a pause that is too short for the host's pulse.
Messages whose ages are within 20 ms share the greatest of them as they enter the program, since a feed has one age, and a flood would otherwise take a feed for each message.

**Cost.** `bodylab house` ran alternately before and after this and the other fixes of age, on three cores of a busy machine. At 15,000 events a second, an event took 92, 98 and 97 µs before, and 104, 97 and 94 after. The median latency went from 5.2, 5.2 and 6.9 ms to 8.2, 8.1 and 7.0.
The highest rate went from 25,000 and 21,250 to 18,750, 17,500 and 18,750. One more run before them was disturbed, and gave 4,688. We did not find out which fix costs what.

**Tests.** `TestARepeatsWaitCountsInFull` and `TestAWaitOfUnderASecondAtAHostCounts` failed before.

## Waits that forgot

**Found by** reading, and again by [`chaos --commands`](../command-check.md), in which commands behind a `delay` came 0.4 s late.

A block that holds a value back kept no lateness of under a second, so that a Body which keeps up would store none. A spaced `delay` likewise rounded a hold-up down to whole seconds.

**Fix.** A lateness is kept from a millisecond, and a spacing's hold-up to 50 ms, below which each timer's own lateness would add up over a long backlog.

**Wrong guess.** We had thought that this needed a new field, since the same threshold tells which waits follow the date. But a wait from before an outage already kept its lateness in full, so the stored form and its meaning are unchanged.

**Cost.** A waiting value that came a millisecond late or more stores up to four more numbers.

**Tests.** `TestAValueThatComesUnderASecondLateLeavesAWaitAsOld` was marked to fail, and `TestAHoldUpOfUnderASecondAgesTheLaterTurnsOfASpacing` failed.

## A pause that a later packet hid

**Found by** reading. The kernel dates only a socket's last segment. So if a host was stopped for under a second, which its pulse does not show, a later packet hid that much of an earlier one's wait.

**Fix.** The kernel also counts segments. If a read has several, they count from the last time that the loop is known to have run, and a listener with connections notes that every 50 ms.

| Option | Why not, on paper |
|---|---|
| Use the host's pulse of 500 ms | A burst after a silence would count as up to a second old, and fail any short expiry. |
| Have the kernel stamp each packet | It merges those that wait, and keeps the later stamp. |
| Catch `SIGCONT` | That misses a frozen container, a paused virtual machine and a starved host. |

**Cost.** Such a burst can count as 100 ms too old, and so can any message after a silence on macOS. A wait of under 20 ms in a busy socket is still not counted.
An idle host with one client took 0.81, 0.87 and 1.14 ms of CPU a second before, and 1.70, 2.03 and 2.23 after, side by side on a busy machine.

The listener had kept two lists of how many bytes had come by when, one for stalls and one for short waits. One list now has both.

**Tests.** `TestAMessageAgesThroughAShortPauseOfItsHost` was marked to fail, and `TestALaterPacketDoesNotHideAPauseOfUnderASecond` failed on a real host. `TestAMessageAfterASilenceIsNoOlderThanItsHostsLastTurn` guards the other side.
