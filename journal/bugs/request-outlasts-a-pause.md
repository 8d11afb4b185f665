# A request that waited out its host's pause undid a later one

**Found by** a review of the journal (by a model), which [admitted it](../callers.md). A test then showed it on real hosts.

**How it showed.** A client asked a paused host to set a limit, and left without its hang-up arriving. The owner set another limit elsewhere. The host woke, answered 200, and put the old one back.

**Cause.** A host knew that it had been away only if its machine had been suspended, and it timed a request from when it read it.

**Fix.** The watchdog's checks now serve as a pulse, on a clock that runs during sleep. A gap of 1.5 s is an absence of any kind, which replaces the separate measure of sleep.
A request is timed from when the kernel got its last byte, and one from before the host's return is refused with no effect. The Go client then asks again, which shows that it still waits.

A deadline in each request, judged by the leader, was not built. It needs clocks that agree, and `curl` and devices send none.

**Cost.** One more question to the kernel for each request. A plain HTTP client or a webhook that really does wait out such a pause gets 503 and must ask again, as it already did after a sleep.

**Test.** `TestARequestThatWaitedOutAPauseDoesNotUndoALaterOne`, which failed before.

**Still open.** A cut can deliver a request late and its hang-up later still. The host then sees just what a slow client would show it, and `TestARequestWhoseHangUpIsLostDoesNotUndoALaterOne` is marked to fail.
No design can tell the two apart while it serves clients that send one request and only read its answer. In one run, a client sends a request and gives up, the owner then sets another value, and the network delivers the request and loses the hang-up.
In the other, the client sends the same request only after the owner's, and waits. Every host gets the same bytes at the same times, since the connection can have been open before. The first request must have no effect, and the second must.

A value that is on its way to the leader when a short cut begins also arrives late. Only a new word from the client could settle a lost hang-up. These ways to get one were weighed, and none was built:

| Way | Why not, on paper |
|---|---|
| A keep-alive probe of TCP | The client's kernel answers it though the program has closed the connection. |
| An interim HTTP response, which a closed connection answers with a reset | Small devices take it for the final one, and a proxy hides the reset. |
| A redirect or refusal that the client must follow | `curl` and most devices would fail on every request. |

**Closed.** What is left is a limit that no system could remove, so [the promises](../../docs/promises.md) state it, and it is no longer listed as a bug. Its marked test was deleted; `3b4e5495` has it.
