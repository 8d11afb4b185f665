# A broker's crash repeated messages that had been under way long before

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** Mosquitto saved while messages were unacknowledged, and crashed 10,000 later. Those came again, with a false report of 55,492 dropped.

**Cause.** A repeat was known only among the last 8,192, since an older twin might be a new message of the next lap of packet numbers.

**Fix.** A twin of the next lap follows on from the last number. One that leaps from it is a repeat. A gap on a new connection now names both possible causes.

The tester's script later failed once on a loaded machine. The input's own request for the version had been under way at the save too. It was never taken for a repeat, and so all behind it came again. Now it is, if it has the duplicate flag.

**Cost.** A twin that is sent again just after a drop of over 8,192 is taken for a repeat, under that report. Within 8,192 of a whole lap, or past it, [it may come again](mqtt-repeats-after-a-lap.md).

**Test.** `TestWhatWasUnderWayLongBeforeACrashIsNotRepeated` and `TestTheInputsOwnMessageAmongThoseUnderWayAtASaveIsARepeatToo`, which failed before.
