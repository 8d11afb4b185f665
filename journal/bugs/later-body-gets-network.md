# A later Body got the whole network once the first had removed the host

**Found by** an independent tester (a model), on guards and limits.

**How it showed.** After `deny network any`, the first Body removed the host. The next Body to join was open, and its `request` reached the host's loopback.

**Cause.** `Host.enrol` did not count Bodies that had removed the host, so one tenant decided whether the next was confined.

**Fix.** Every membership in the folder counts, and a newcomer closes any allowance that is still open.

**Cost.** A host that is moved to another Body after a removal needs `allow network`, or a new folder.

**Test.** `TestALaterBodyIsConfinedThoughTheFirstHasRemovedTheHost`, which failed before.
