# An answer or reading that was under way at an edit was read by the new program

**Found by** an independent tester (a model), on connectors.

**How it showed.** A deploy moved a `request` from `/degrees` to `/millidegrees`, and gave it `emit = value / 1000`. The answer under way, 21.5, was emitted as 0.0215, which neither program gives.
The same went for `exec`, and for an `mqtt_in` with a new `topic`.

**Cause.** Payloads are saved as they came, and whichever program ran by then read them.

**Fix.** Each is saved with two fingerprints of the block that took it: its address, and its way of reading (`device/stamp.go`). If both have changed, the payload goes to `errors`.
An edit of either alone keeps it, and so does an edit of `topics` that still takes in the message's topic. A `sensor` does the same.

**What lost.** A deploy that waits for the inbox to empty would ask whenever a source is busy or an action slow. It would also miss a source's last reading, which is read again to fill a `by` or field.
To read with the old block would keep the value, but needs each earlier program to stay built.

**Cost.** Up to 15 bytes for each payload, which `errors` shows in `request`. One goes to `errors` even if the two edits were unrelated, and a source then [may have no last value](new-gate-gets-no-last-value.md) until its next.
Hosts of protocol 5 must not connect, since they take a stamped MQTT message for a notice. [Payloads that an earlier release saved](unstamped-payload.md) have no stamp.

**Tests.** `TestAPayloadUnderWayIsNotReadByAProgramForAnotherAddress` and `TestASavedMessageIsNotReadByAProgramForAnotherTopic`, which fail without the check.
