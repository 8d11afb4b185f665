# A backup at a follower took two seconds

**Found by** an independent tester (a model), on real hosts.

**How it showed.** On a quiet Body, `bodyline backup` took 0.05 s at the leader and 2.05 s at each follower.

**Cause.** A backup saves a barrier, and waits until its own replica has applied that. To save messages, the leader tells followers of a commit only with the next entry, or after 2 s.

**Fix.** It tells them at once of a barrier that a member asked for, which costs one message to each.

**Test.** `TestAFollowerOfAQuietBodyGivesABackupAtOnce`, which failed before.
