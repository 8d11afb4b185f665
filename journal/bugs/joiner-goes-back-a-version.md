# A joiner that goes back a version is not told what to install

**Open. Found by** the simulator, in one of about 40,000 seeds: `bodylab sim --seeds 7404838`, at `bc0f0fe2`. Any change to the core moves seeds, so no test is marked.

**How it showed.** A host joined with version 5, and was given version 4 before its first start. The leader raised the Body to 5 in the moment before it heard from that host, since a member that does not vote counts by the version
that it last had. That much is by design, and nothing was lost. But the host then said only that it was catching up, for good.

**Cause.** Not traced. Its view stays at the record before the rise. Installing version 5 on it should end the wait, which was not tried.
