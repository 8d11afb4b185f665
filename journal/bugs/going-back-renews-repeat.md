# A late command acted after a host had gone back to the release

**Found by** an independent tester (a model), with Paho on three real hosts. `78350ae1` alone does not have it.

**How it showed.** At version 6, a leader of the new build took an UNLOCK with an expiry of 5 s, whose PUBACK was lost. Its host went back to `78350ae1`. The client published once more, reconnected and repeated the UNLOCK, which opened the lock 19 s late, with no report.

**Cause.** [One date](../one-date-for-repeats.md) had replaced the trail at every version. We had thought that a `lost_at` of a year ago would make the release take every repeat for old. But it clears that at the client's next message, and then relies on the trail alone.

**Fix.** At version 6 the broker again writes a lasting session's trail, in the release's layout, and keeps the one that the release left (`former_trail.go`). It never searches it, and the file can go with version 6.
With its first entry, a leader also marks the session as repeating since a year ago. Otherwise the release would drop the trail at the end of a connection on which it had seen no message.

| Option | Why not, on paper |
|---|---|
| Write only the marks | The release clears them all after one new message and one break. |
| End lasting sessions when the lead changes | It loses their queues, and the release takes a repeat in a new session for new. |

**Cost.** Until the version rises, a lasting session's publishing is stored as in `78350ae1`. After going back, its repeats count as old until it has published something new on a connection that has since ended.

**Tests.** `TestAtVersion6TheTrailHasAllThatAClientMayRepeat` and `TestAtVersion6ASessionWithATrailIsMarkedAsRepeating` fail without the trail's writing. The trail in `tables6_for_going_back.txt` equals the release's in `tables6.txt`.
The tester's script opened the lock before, and now ends with a report of the expiry, also without the client's further message.
