# A delivery that the broker has decided outlives its expiry

**Found by** an independent tester (a model), in the first [record check](../audit.md#screens-relays-and-expiry) that judged `expiry` by when a message arrives.

**How it showed.** A value for an `mqtt_out` with `expiry = "2s"` was saved just before two of three hosts were killed. A subscriber that stayed connected to the third got it 11.7 s later. Nothing was reported.
A script on three real hosts then showed it at the first try in each of these ways, both for an `mqtt_out` and for MQTT 5's own expiry of 2 s:

| Just before a button is pressed | The lock hears it after |
|---|---|
| Both followers stop, for 20 s | 20.1 s, as at `3b4e5495` |
| The lock's host is cut off from the others for 4 s | 4.1 s |
| The lock's host is paused for 4 s | 4.0 s |

**Cause.** The leader judged the age in the step that orders the delivery. That order then waited until the step was saved and the subscriber's host had it, and nobody judged it again. The order had the lifetime that was left, but not the time from which that counted.

**Why no checker saw it.** [The simulator's](broker-outage-keeps-old-command.md#a-checker-in-the-simulator) compares the lifetime that a message shows with its true age, allows 5 s, and leaves out outages of all hosts. The tests of `expiry` have the message wait before that step, or in the queue of a session that is away.

**Fix.** A stored batch keeps each delivery's expiry. Whichever leader sends it adds the time that is left, by the members' steady time, and the subscriber's host judges that as it takes the batch.
It holds back what has expired and tells the broker, which frees the identifier and the window, and reports an `mqtt_out`'s value. A host that does not yet have the leader's time keeps such a batch waiting until it has.
A message that is sent again still outlasts MQTT 5's own expiry, as that standard requires.

| Option | Why not, on paper |
|---|---|
| Close the connection, so that the broker judges what it sends again | A clean session would lose its other messages, and MQTT 5's own expiry would not be judged. |
| The leader alone judges, as it sends the batch | That misses a host that is paused, and a batch that is sent ahead of its commit. |
| Store the steady time in the order | It starts afresh when a majority restarts, which is the longest of these waits. |

**Limits.** This needs version 6. Until the version rises, a delivery can be late as at `3b4e5495`.

**Tests.** With the host's judgement taken out, `TestADeliveryThatWaitsForItsCommitOrItsHostExpires` and `TestACommandThatExpiresOnItsWayToItsHostIsReported` fail. The tester's script passed in all three ways, and so did one record check of 80 s with 33 faults.
The simulator's messages carry deadlines, but none is short enough to pass there. A checker that judged their age on arrival missed that planted fault in about 180 seeds of six stories, so it was left out. That needs a subscriber which gets short-lived messages all the time.

## Behind the subscriber's link

The tester pulled a connected lock's cable for 12 s, and sent a command with `expiry = "2s"`. The lock heard it after 14.0 s, and nothing was reported. A lock that had disconnected got nothing, with a report.

**Cause.** The host writes the command while it is fresh, and its kernel resends it until the link is back or the keep-alive ends the connection. [An effect recalls such bytes](action-outlives-cut.md), and the broker did not.

**A fix that lost.** Commits `6f7d2abb` and `7b4d4c08` noted at which byte of the connection each such write ended, and asked the kernel how many bytes the client's end had acknowledged. If a command was not among them when it expired, the host reset the connection, which discards them.
That stopped the late command over TCP, TLS and WebSocket, and reset no healthy link in 400 commands with an expiry of 200 ms. But independent testers (models) showed two worse faults within minutes, so it was undone:

| Subscriber | With the reset | `3b4e5495` |
|---|---|---|
| A clean session at QoS 1, whose link is down for 4 s | It lost all four commands that had no expiry, and nothing was reported. The reset was lost on the dead link too, so it stayed deaf until its next ping. | It got all four, and the late one. |
| A lasting session at 400 kbit/s, sent 300 KB and then a command every 2 s that expires in 2 s | It heard nothing in 40 s and seven connections, since each reset began the large message again. | It got the large message, and 19 commands of 20. |

**Wrong guess.** We took a reset for an ordinary lost connection, which costs only time. It also ends a clean session, and discards all progress on the bytes ahead of the command.

**The fix.** From version 7, a delivery with an expiry is written only to a socket whose earlier bytes are all acknowledged, and is dropped unwritten if it expires first. That costs no connection, so a slow link keeps its progress.
Its write takes up to 16 KiB of what is ready with it, but ends with the last delivery that expires, and nothing follows until the client's machine has that. If it expires first, the host resets the connection, and the broker reports it as in doubt, with its value.
The host knows that it never wrote the later deliveries, and gives them back. The broker puts them in front of the queue, and keeps the session as it does after a lost host, even a clean one. The will waits as long as the keep-alive would have made it.

| Option | Why not, on paper |
|---|---|
| Give each command a write of its own | A kernel may delay its acknowledgement by 40 ms or more, so a subscriber to everything would take about a dozen commands a second. |
| Have the broker hold later messages back | Nothing would need giving back, but each command would cost that subscriber a commit. |
| Report the later deliveries as unconfirmed | A clean session would again lose messages that have no expiry. |
| `TCP_USER_TIMEOUT` | It ends the connection for any of its bytes. |

**Cost.** A command, and whatever follows one, can wait for one delayed acknowledgement, as at a broker that uses Nagle's algorithm. A client whose link was dead misses the reset too, and hears nothing until its next packet or ping.
On loopback, a flood of commands to one subscriber went from 129,000, 146,000 and 120,000 a second to 116,000, 141,000 and 103,000. A single command took 0.6 to 0.8 ms before, and 0.5 to 0.9 after.
Messages without an expiry that shared the recalled write are in doubt, and are reported if the session is clean. A held message at QoS 0 that has an expiry is dropped, with a report.

That design [harmed other messages](recall-harms-other-messages.md), so a command may now share a link that has been seen to work.

**Limits.** A write that was made in time has a round trip and 200 ms for its acknowledgement, since only then does the kernel resend it. So a link that returns just then can deliver it that much late. A paused host resets nothing, and what the client's machine has taken cannot be recalled.

**Tests.** `TestACommandExpiresBehindItsSubscribersDeadLink` and `TestACommandThatExpiresBehindEarlierBytesCostsNoConnection` failed before, and also have both faults of the fix that lost.
`TestASessionKeepsWhatWasNotWrittenBehindARecalledCommand` and `TestFreshCommandsAmongOtherMessagesAllArriveInOrder` guard the other side.
