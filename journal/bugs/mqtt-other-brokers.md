# Other brokers' queued messages were dropped, and their repeats counted

**Found by** an independent tester (a model), with mochi-mqtt 2.7.9 and Aedes 0.51.3.

**How it showed.** None of five queued tips of a rain gauge came from mochi-mqtt. From Aedes, one of four queued pulses came, and a press that was sent again counted twice.

**Cause.** Mosquitto's use of flags was taken for every broker's. mochi-mqtt numbers each connection from 1 and flags its whole queue as duplicates, so old receipts matched.
Aedes leaves the retain flag on what it queues, and repeats without the duplicate flag.

**Fix.** At such a broker, a receipt lasts only while its acknowledgement may be owed. A ping follows acknowledgements, and its answer deletes their receipts.
What a lost connection leaves unconfirmed ends once the next has emptied the queue. A match needs no duplicate flag, unless the broker has been seen to set it.
A retain flag means a replay only if the input has subscribed to that topic on this connection, or the last connection ended among replays.

**Not chosen.** A table of brokers, which rarely say what they are. Voiding all receipts at each connection, which doubles whatever was saved and not acknowledged.

**What cannot be mended.** If a connection ends between an acknowledgement and its confirmation, an equal message with the same number is the same bytes as a repeat. It is dropped, under the possible loss that each such connection lists.

**Cost.** A ping and a saved notice for each batch of messages. One run took 39 µs of host CPU for each message, against 29 before.

**Tests.** Those in `brokers_test.go`, against a stand-in with each mix of these habits. The tester's three cases failed before, and now also pass at both real brokers.

**Why no design can mend the twin.** In one history the acknowledgement is lost, and the broker repeats. In the other it arrives, and an equal message takes the freed number. The client has sent and received the same bytes in both, and MQTT has no question that tells them apart. A subscription at QoS 2 does not raise a message that was published at QoS 1.

**A report that was taken back.** `0fd7e317` put each such message in `errors`, with its payload. But nearly all are true repeats, which any move or edit can cause: `TestAnOldReplayHidesNoNewOneAfterAnOverlappingFilterIsAdded` got a false error in all four of its cases. An owner who entered those messages again would double them.
`TestATwinOfAMessageWhoseAcknowledgementWasNeverConfirmedIsAPossibleLoss` shows the limit.
