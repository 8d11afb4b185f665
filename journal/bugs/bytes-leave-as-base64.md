# Every effect sent `bytes` as Base64

**Found by** an independent tester (a model), with stand-ins for real devices.

**How it showed.** A JPEG went to `mqtt_out`, `http`, `exec` and `file`. Each passed on its Base64, and the action counted as done.

**Cause.** Effects rendered their content as it is shown to people.

**Fix.** `device.Content` knows whether an attribute has the type `bytes`. The saved order keeps the Base64, which is also what `errors` must show, and the effect decodes it as it acts.
A block's fingerprint says whether it is binary, so that an edit cannot make waiting text pass for bytes. A `file` adds no line end to bytes, and keeps a serial port from adding a CR to each LF.

**What lost.** A field of type `bytes` in each order would save a quarter of its size. But the types of orders are part of a deployed program, so each of the four kinds would have needed a second type, and a conversion between them.

**Cost.** An action holds at most 12 MiB of bytes, as before. A program that relied on Base64 needs `base64encode`.

**Test.** `TestAServerGetsBytesAsTheyAre`, its namesakes for a broker, a command, a file and a serial port, and `TestAnEditDoesNotMakeWaitingTextPassForBytes`.
