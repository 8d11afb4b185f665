# A port's lines were joined across lost bytes

**Found by** an independent tester (a model), on connectors. It played the loss of bytes on a pseudo-terminal.

**How it showed.** A meter sent 2301 to 2309 while its host was paused or asleep. The host then saved 22304 and 23, and `losses` could say that nothing was lost.

**Cause.** The reader kept its half line and read on, whatever had happened in between.

**Fix, in part.** After each read of a port, the sensor asks the kernel for the driver's count of overruns, and for how long the machine has been suspended. If either has grown, it reports a failed reading, drops all until the buffer has been empty, and begins at the next line's end. No real port was at hand, so the test plays both answers of the kernel.

**Still open** for a driver that counts no overruns, as some USB adapters' do not. The tester's script is of that kind, and still shows the bug.

| Option for those | Why it was not taken |
|---|---|
| Doubt all after any pause of the host | It needs a threshold, and drops a button's press at each hiccup of a busy board. |
| Doubt all after a full buffer | That is a fact, and would do for such adapters. But a pseudo-terminal or a port with flow control fills its buffer and loses nothing, so a burst from it would be dropped. The two must first be told apart. |

**Tests.** `TestLinesThatMeetAcrossAGapAreNoReading`. `TestAPortThatCountsNoOverrunsGivesNoJoinedLine` is marked to fail.
