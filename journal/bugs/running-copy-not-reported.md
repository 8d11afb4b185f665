# A running copy of a host was not reported, and advised `vouch` and `recover`

**Found by** an independent tester (a model), on real hosts.

**How it showed.** A holder's folder was copied, and both ran. The others refused the copy, but no `status` or `health` said so. The copy took them for lost, and advised the two commands that could lose values there.

**Cause.** Only the advice of a Body that survived no loss looked for a copy. And the refused process was just hung up on.

**Fix.** It is a trouble of its own, `copy`. A host tells the process that it refuses why, in a frame of the new protocol, and that one then advises only to stop one of the two.
The original must have run since the copy first called, because a host that has restarted [may be refused for its own last packets](false-copy.md).

**Cost.** The trouble outlasts the copy by 15 s. A copy that reaches no other member still cannot know what it is.

**Test.** `TestARunningCopyIsReportedOnBothSides`, which failed before.
