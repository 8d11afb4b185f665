# A port's lines were joined across lost bytes

**Found by** an independent tester (a model), on connectors. It played the loss of bytes on a pseudo-terminal.

**How it showed.** A meter sent 2301 to 2309 while its host was paused or asleep. The host then saved 22304 and 23, and `losses` could say that nothing was lost.

**Cause.** The reader kept its half line and read on, whatever had happened in between.

**Fix.** After each read of a port, the sensor asks the kernel for the driver's count of overruns, and for how long the machine has been suspended. If either has grown, it reports a failed reading, drops all until the buffer has been empty, and begins at the next line's end. No real port was at hand, so the test plays both answers of the kernel.

**Drivers that count nothing.** A USB adapter loses bytes only once the kernel has stopped taking them, which it does when its buffer is full. So a read of a full buffer is a gap at a USB port, and at any other without counters.
The gap lies behind what the adapter's chip has held, so all is dropped for 100 ms more. A pseudo-terminal, or a port with hardware flow control, makes its writer wait, and is exempt.

| Option | Why not |
|---|---|
| Doubt all after any pause of the host | It needs a threshold, and drops a button's press at each hiccup of a busy board. |
| Doubt a full buffer at any port | A burst from a pseudo-terminal would be dropped, though nothing was lost. |

The tester's script leaves bytes out as it writes to a pseudo-terminal, and so still gets its joined line. No reader can tell that from a writer which meant it.

**Cost.** A USB device that sends 4 KiB faster than its host reads loses that burst, with a report, even if it would have waited.

**Tests.** `TestLinesThatMeetAcrossAGapAreNoReading`, and `TestAPortThatCountsNoOverrunsGivesNoJoinedLine`, which was marked to fail and now has its pseudo-terminal pass for an adapter. No real adapter was at hand.
