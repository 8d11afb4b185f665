# A former leader's request for votes overtakes its greeting

**Found by** tracing the late recoveries of a fleet at twice its capacity. **It is fixed.**

**How it showed.** When a split ended, about ten Bodies of 180 needed a second campaign, 0.9 to 3.5 s after the first. The second was won in 0.2 to 0.5 s. In all six that we traced, a voter had got the request from a member that had not greeted it yet, and had dropped it.

**Cause.** A leader that resigns sends its greetings behind its last entries, until there is another leader. Requests for votes go ahead of such messages. That state outlasted the session, so on a new one the first greeting waited in the voter's inbox while the request passed it.
The campaign then ran out its time, which is three round trips, and so seconds on crowded hosts.

**Fix.** A new session has no entries to wait for, and so forgets that state.

**Test.** `TestAFormerLeadersGreetingWaitsForNothingOnANewSession`.
