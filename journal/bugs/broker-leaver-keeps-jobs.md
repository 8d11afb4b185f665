# A worker that unsubscribed and left kept its jobs

**Found by** an independent tester (a model), on the Body's broker.

**How it showed.** One of two workers with lasting sessions sent UNSUBSCRIBE and DISCONNECT. Its five unconfirmed jobs stayed in its session, though the other was connected.

**Cause.** The broker found the sessions that owe a group something through the group's members, and this one no longer was one.

**Fix.** From version 5, a session that gives up a shared subscription while it has messages is marked. It hands them back when it leaves, and whenever a member of any group comes, until its queue has been found empty.

**Cost.** Such a session's queue is searched at each of those times.

**Test.** `TestAMemberThatUnsubscribesAndLeavesHandsBackItsJobs`, which failed before.
