# Messages at QoS 0 were lost with a host, and nothing said so

**Found by** an independent tester (a model), on the Body's broker. The third case was known from a review of the code (by a model).

| How it showed | Cause | Fix |
|---|---|---|
| A sensor sent ten readings to a host that stayed cut off for nine seconds. None entered the program. | The broker gave the listener up, and the listener then discarded what it held. | Giving up a listener that has connections is reported, with its clients. |
| A bridge missed a retained "disarmed" when its host died. | Deliveries with the retain flag were not counted, since a new SUBSCRIBE would bring them. A lasting session sends none. | Every delivery at QoS 0 counts. |
| A delivery that had waited over 100 ms at a full socket went down with its host. | Its batch had been settled. | The report of the lost listener covers it. |

A host that stops in order has passed on all that it read, so it causes no such report. From version 5 on that is stored, since a leader that stops also causes an election.

**An option that lost.** A listener that comes back could count what it discards. One that dies cannot, so the general report is needed anyway, and the count would only be a second form of it.

**Cost.** Each loss of a host that had MQTT clients leaves one entry in `errors`, even if no message was on its way.

**Tests.** `TestWhatAForgottenHostMayHaveHeldIsReported` and `TestALostDeliveryIsReportedThoughItHasTheRetainFlag`, which failed before, and `TestAHostThatHasStoppedInOrderHeldNothing`.

## A device's own link breaks

A review of the code (by a model) noted that a command at QoS 0 vanished without a report if the link between a live host and its device broke.

**Fix.** When a connection ends without a DISCONNECT, the listener asks the kernel how many bytes the device has not acknowledged. If those reach back to a delivery at QoS 0, it tells the broker, from version 5 on.
The broker also reports deliveries that it had ordered too recently for the listener to know.

Reporting every such end of a connection that has ever had QoS 0 was rejected, since each lamp that is switched off at the wall would raise a trouble. Behind a proxy, the kernel knows only what the proxy has taken.

**Test.** `TestDeliveriesAtQoS0ThatABrokenLinkNeverCarriedAreReported`, which failed before.

## The address moves, and the host is not given up

**Found by** an independent tester (a model), on the Body's broker.

| How it showed | Fix |
|---|---|
| The address's owner was unplugged for 1.5 s. The move reset a doorbell's connection, so its press was never sent again. | The clients that a host loses with the address while it is out of reach are named in a report. |
| A clean stop of the owner lost about 70 ms of each sensor's readings. | From version 5, each move that ends a connection, and each stop of a host, is listed as a possible loss. |

A report for a clean stop was not chosen, since every upgrade would then leave a trouble to dismiss. A sensor's stop is listed in the same way.

**Cost.** A step of the broker has one more optional field.

**Tests.** `TestTheClientsThatAShortCutTakesFromAHostAreReported`, which failed before, and `TestAStopInOrderIsOnlyAPossibleLoss`.
