# A command's wait behind a slowed publisher did not count

**Found by** an independent tester (a model), on three real hosts.

**How it showed.** A hub sent bursts of readings to components that lagged, and UNLOCKs between them. With `expiry = "3s"`, those were carried out up to 13 s after the host's kernel had them. Nothing was reported.

**Cause.** The host summed the stops of a second or more since it had last emptied the socket. It left a slowed publisher's rests out of that sum, since a long flood would have grown older without end.

**Fix.** The host now also notes how many bytes its kernel has at each stop, every quarter of a second within one, and whenever a read leaves some. A message counts from the last look that it followed, so a flood is only as old as the socket is deep.
The sum of long stops stays, since it covers what a closed window kept in the client's own kernel during an outage. A message counts as the older of the two.

A wait behind a rest never makes a message stale, so a publisher that floods and hangs up loses nothing that has no expiry.

**Cost.** One system call after each read that fills its buffer, and one for a message that follows a silence of 20 ms.

**Test.** `TestAMessageAgesInItsSocketBehindShortRests` failed before.
