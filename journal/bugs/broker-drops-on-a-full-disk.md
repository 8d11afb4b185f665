# A full disk made the broker drop acknowledged messages

**Found by** the simulator, in 2 of the first 40 runs of chaos with MQTT traffic.

**How it showed.** A subscriber got 68 after 66 at QoS 2. The drop was reported as "its queue is full", though the queue held a few messages.

**Cause.** A queue's limit was a share of the leader's storage limit, which falls to 0 while the holders' disks have no room. So a passing fault dropped all that had to wait.

**Fix.** Limits that drop come from the owner's setting and the hosts' allowances. While the Body is full, long queues may still grow by 16 MiB in all, which carries them through a passing fault.

**A first fix that was undone.** Past 256 KiB the publisher was refused, so that nothing acknowledged was dropped. But one absent subscriber then stopped QoS 1 and 2 on its topics for everyone, and clients before version 5 were disconnected.
Now the laggard's messages are dropped, with a report. That is a weaker promise to the laggard, and a stronger one to all others. Only a full input of the program still refuses.

**Tests.** `TestInAFullBodyOnlyTheLaggardLosesMessages`, and `TestMQTTTrafficKeepsItsPromises` in the simulator.

**A second case.** When an unread output had filled the Body, a retained message on a new topic reached nobody, although the broker stored almost nothing. The broker may now retain 1 MiB more in each term,
and after that still passes on a message whose publisher cannot be refused. `TestAFullBodyStillRetainsALittleAndPassesOnTheRest` covers both.
