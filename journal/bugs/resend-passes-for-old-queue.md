# An ordinary resend passed for a broker's crash, and equal messages were lost

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** A meter published equal pulses at QoS 1 to a Mosquitto that never restarted. The link broke twice, about 65,535 messages apart, the second time with three acknowledgements on their way.
The `mqtt_in` acknowledged and threw away 831 of the 900 queued pulses. `errors` blamed a crash of the broker, and gave no count. `776ca872` does the same.

**Cause.** To know [a queue that a crash has brought back](mqtt-repeats-after-a-lap.md), the input keeps the receipts of earlier laps of the packet numbers. It looked at those first.
A resent pulse fitted both its own receipt and that of its twin from the first break. The older one won, so the broker seemed to have gone back, and each later twin passed for a repeat.

**Fix.** A message that has the duplicate flag and a recent receipt is a resend, and nothing more is concluded from it.

**Cost.** If a crash does bring back a queue of an earlier lap, its flagged messages can pass for such resends. They are dropped either way. Only if they are all twins, and end just at the latest number, does the rest of that queue count as new.

**Test.** `TestAResendAmongTwinsOfAnOldQueueLosesNoLaterMessage`, which failed before.
