# A large message from a hasty client vanished

**Found by** an independent tester (a model), on MQTT. `776ca872` has it too.

**How it showed.** A camera wrote CONNECT, a message of 300 KB and DISCONNECT to a healthy host, and closed at once. Of 20 such messages 12 came, and nothing reported the rest.

**Cause.** The end of the data was still in the sender's kernel, so the host could not see that the client had closed. Its CONNACK made that kernel reset the connection and discard the rest.

**Fix.** If 512 bytes already follow a CONNECT when its answer is ready, the host reads on and writes nothing. It answers once the pauses between packets add up to 100 ms, or after the first packet that ends past two seconds.
It never answers in the middle of those packets, where no client can be waiting. All 20 messages then came.

| Option | Why not, on paper |
|---|---|
| Reading all that comes before passing the CONNECT on | It needs a buffer without the usual credit, and a bound of its own. |
| Waiting for one pause of some length | A client that streams small readings has none, and would always wait for the limit. |

**Cost.** A client that sends so much ahead, and does wait for its CONNACK, gets that 100 ms later. One that floods gets it after two seconds.

**What no broker can do.** A client that has paused, or has flooded for long, may be waiting for its answer, or may be about to send more and close without reading. Both have sent the same bytes. The first must be answered, and that answer costs the second what its kernel has not sent.

**Tests.** `TestALargeHastyBurstIsPublishedToItsEnd` failed before. `TestAHastyClientThatStaysIsAnswered` guards the fix.
