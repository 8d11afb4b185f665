# A broker's crash repeated messages of a lap ago

**Found by** the project's own reasoning, on [an earlier fix](mqtt-crash-repeats-in-flight.md).

**How it showed.** Mosquitto saves while messages wait for the input, 57,000 or more pass, and it crashes. Those that waited came again, after a report of a loss.

**Cause.** Packet numbers have 16 bits. Near a whole lap the step back looked like a small drop, and past it the receipts were overwritten.

**Fix.** The receipt of a message that waited is kept for up to 15 laps. On a new connection, a match that does not follow on from the last number is a repeat.

**What that left.** A message that was under way at the save can be any message, so knowing it would take a receipt for each since then, and a broker may not have saved for days.
Within a lap there is one, but the same bytes come from a meter with a constant value, after a small drop and a host's crash. Taking those for repeats would lose up to 4,096 messages.
A queue also comes again if its first number happens to follow on, one time in 65,535.

**Why no receipts can mend it.** Take two histories. In one, the broker saves while message M is under way, a lap passes, and it crashes. In the other, it drops messages until its numbers come round to M's,
sends a new one with M's bytes, and is stopped cleanly before that arrives. After the restart both send M's number and bytes with the duplicate flag, and the same uptime. It is a repeat in the first and news in the second.
The input used to deliver it.

**Second fix.** A value may be reported lost, but never doubled. So such a message goes to `errors` with its payload: one with the duplicate flag that opens a connection, does not follow on, and has no receipt.
That holds only once the input has had 57,000 messages, and not if the broker has dropped any of the last 8,192. Without that, a host's crash during an overload would send a whole window of good messages to `errors`.

**Cost.** Up to 65,535 more keys of state. Just after a drop, a message that equals one which once waited under its number is taken for a repeat, under a report of a loss.

**Test.** `TestWhatWasQueuedALapBeforeACrashIsNotRepeated`, which failed before, and `TestTwinsOfAQueueOfALapAgoAreNewIfTheyFollowOn`. `TestWhatWasUnderWayALapBeforeACrashIsNotRepeated` failed before the second fix.
