# The broker's queues lost messages that had room

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| Ten forgotten sessions filled the broker's half. The one command for a lamp that was briefly away was dropped, and a new retained topic was refused. | All absent clients were treated alike. | Long queues stop at 7/8 of that half, and `bodyline mqtt forget` ends a session. |
| A deploy removed an `mqtt_in`, and discarded acknowledged messages without asking. | They were in its queue at the broker, which a deploy did not see. | A full input no longer has a queue. That of a held Body is counted in the deploy's changes (`TestADeployAsksBeforeItDiscardsWhatWaitsForAHeldInput`). |
| In a held Body, 92 of 300 acknowledged messages never reached an input. An input with a shared filter lost 222 of 900 in a full one. | Only plain inputs of a full Body refused. | Any input that has no room refuses. |
| An edit of a filter made a retained message enter twice. | The input's record of what it had heard began only when its replay had ended. | It begins with the subscription. |
