# Large MQTT properties cut a payload short

**Found by** an independent tester (a model), from reading the code.

**How it showed.** Beside 480 KB of user properties, a payload of 1 MiB was saved as its first 830,664 bytes. Beside 1.8 MB, nothing more arrived.

**Cause.** The client keeps only so much of a packet, and allowed 256 KiB for all that comes before the payload.

**Fix.** In a packet that is too long to keep, it skips the properties, which nothing uses.

**Cost.** None.

**Test.** `TestLargePropertiesLeaveAPayloadWhole`, which failed before.
