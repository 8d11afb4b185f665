# Joining a stranded member again did nothing

**Found by** an independent tester (a model), on membership.

**How it showed.** `status` on a phone that had slept through the replacement of its server said to join it again. That succeeded, and the phone stayed cut off.

**Cause.** A host that was already a member threw away the newer View that the welcome brought.

**Fix.** It takes that View, if the inviter is a member that it knows, or has an admission that leads back to one. Otherwise `join` fails, and says what to do.

**Cost.** None known.

**Test.** `TestAStrandedMemberThatJoinsAgainIsBack`, with the host running and stopped.
