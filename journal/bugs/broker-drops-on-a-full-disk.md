# A full disk made the broker drop acknowledged messages

**Found by** the simulator, in 2 of the first 40 runs of chaos with MQTT traffic.

**How it showed.** A subscriber got 68 after 66 at QoS 2. The drop was reported as "its queue is full", though the queue held a few messages.

**Cause.** A queue's limit was a share of the leader's storage limit, which falls to 0 while the holders' disks have no room. So a passing fault dropped all that had to wait.

**Fix.** Limits that drop come only from the owner's setting and the hosts' allowances. While the Body is full, each session may still queue 256 KiB, and past that the publisher is refused, as a sender would be.
A client before version 5 cannot be told, so the broker ends its connection in the same step. When the listener did that, later messages could pass the refused one.

**Cost.** In a full Body, one absent subscriber stops QoS 1 and 2 on its topics for everyone.

**Tests.** `TestAFullBodyRefusesWhatItCannotQueueAndDropsNothingAcknowledged`, and `TestMQTTTrafficKeepsItsPromises` in the simulator.

**A second case.** When an unread output had filled the Body, a retained message on a new topic reached nobody, although the broker stored almost nothing. The broker may now retain 1 MiB more in each term,
and after that still passes on a message whose publisher cannot be refused. `TestAFullBodyStillRetainsALittleAndPassesOnTheRest` covers both.
