# The broker took ordinary reconnections for failovers

**Found by** two independent testers (models), one on MQTT's specifications and one with a record of requests.

| How it showed | Cause |
|---|---|
| A plug with a clean session restarted on a command before confirming it, and came back at another host. It got that command in six sessions in a row. | Any takeover from another host counted as a failover, and a failover kept what was in flight. |
| A delayed will never came after a clean start at another host. | The same guess renewed the session instead of ending it. |
| Of two sensors with one retained will, the first never got it. | Any later connection with that will counted as the same device. |
| After a real failover, a clean session got message 98 as the retained one, long after 535. | An unconfirmed replay was sent again. Messages that had waited also kept the old subscription's retain flag. |

**Fix.** The broker departs from MQTT only on evidence. The old host must be out of reach or just back, or must have lost the Body's address.
Two hosts that were dialled at that very address show that it has moved, which covers the moment before the old host says so.
Even then, a clean session gets nothing that was already sent. That is reported instead, or goes to another member of its group. What had waited takes the new subscription's retain flag.

A will is withheld only for a connection that was lost with its host, and only for a *twin*: a new client id with the same user and will.
The first rule for finding twins [had to be replaced](broker-mistakes-twins.md). One twin stands for one will, and each will that is withheld is reported.

| Option | Why not |
|---|---|
| Comparing the twin's start with the time of the loss, as the broker did for unretained wills | Each election starts a lost host's five seconds again, so a device that had come back at once still got its will. |
| Pairing the two when the twin connects | A killed host resets its sockets, so the device can be back before the leader has missed that host. |
| Also requiring that the old connection has been silent since | A host that wakes passes on old packets after the twin has come. |

**Cost.** A QoS 1 message that went to a clean session just before its host failed is no longer sent again, so the client may miss it. The owner is told.

**Tests.** The first six in `internal/core/broker/guesses_test.go`, which failed before. `TestCommandsWaitForADeviceThatAFailoverHasCutOff` used to demand the repeat, and now demands the report.
