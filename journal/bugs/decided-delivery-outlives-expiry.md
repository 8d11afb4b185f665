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

**Fix.** The host notes at which byte of the connection each such write ends, and asks the kernel how many bytes the client's end has acknowledged. If a command is not among them when it expires, the host resets the connection, which discards them.
Until then the socket is set to reset at any close, so a killed host leaves nothing behind either. The broker then drops and reports the command as it does after any lost connection, and the client's will is sent sooner than its keep-alive would have had it.

| Option | Why not, on paper |
|---|---|
| Wait for the client's PUBACK | QoS 0 has none, and a client that acknowledges slowly would lose its connection though it has the command. |
| Count the kernel's retransmissions, as an effect does | That misses a command that waits unsent behind a closed window. |
| `TCP_USER_TIMEOUT` | It holds for all the connection's bytes, starts again at any progress, and is only in Linux. |

**Limits.** A command that reaches the host in its last second has a whole second, since even a working link takes a moment to acknowledge. What the client's own kernel has taken cannot be recalled.
A host that is itself paused resets nothing until it runs again. A subscriber that reads so slowly that commands expire in its host's buffers now loses its connection, where it used to get them late.

**Test.** `TestACommandExpiresBehindItsSubscribersDeadLink` failed before. It now also expects the report at QoS 0 and 1, and that a subscriber with a working link keeps its connection.
An independent tester (a model) found that an overdue command in front of a large message stayed in the writer's buffer, and raced the reset. Its loss at QoS 0 was also unreported if the kernel's queue was empty. `TestAnOverdueCommandIsNeverWritten` failed for both.
