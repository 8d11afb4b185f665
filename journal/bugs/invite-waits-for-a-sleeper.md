# An invite waits for a host that has fallen asleep

**Found by** tracing the slowest replacement of a fleet's run. **It is fixed.**

**How it showed.** A host was paused while it held an owner's request for an invite. The Body had a leader again 0.1 s later, but the request waited out the owner's 10 s. The next attempt took 0.2 s, and the whole replacement 15 s.

**Cause.** A client leaves a silent host only with a question, since only the host that was asked knows how a command went.

**Fix.** An invite is asked of the next member too. The first may have been saved, but nobody has its code, and it expires. A removal and a join still wait for their host.

**Test.** `TestOnlyAQuestionOrAnInviteMovesOnFromAHostThatFallsAsleep`.
