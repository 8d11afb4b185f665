# A host that woke replayed an old opening, and ended the present reader or sender

**Found by** two independent testers (models), on the clients and with a record of requests.

**How it showed.** A `recv` asked a host that was falling asleep, gave up and went on elsewhere. When the host woke, the live reader exited with "another reader has taken over". A named sender had all later lines `unknown`.

**Cause.** The last opening to arrive won. The old one was either in the gateway, or still unread in a socket that its client had closed.

**Fix.** An opening is a change like any other ([callers](../callers.md)). The host asks the kernel whether the client has hung up, since the HTTP server notices only after it has read all of the request's content, and a sender opens before that.

**Cost.** One more round trip to the leader for each such request.

**Test.** `TestAnAbandonedRequestDoesNotUndoALaterOne`, which failed before.
