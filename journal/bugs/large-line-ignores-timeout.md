# A large line waited a minute behind stalled deploys, whatever its timeout

**Found by** an independent tester (a model), on guards and limits.

**How it showed.** Two uploads to `/v1/deploy` stalled. A line of 400 KB with `timeout=3s` had its outcome after 59.5 s.

**Cause.** A deploy took a turn but was not cut when it stalled, and a line's timeout began only once it had its turn.

**Fix.** A deploy is read as a line is, and waits 2 minutes at most for its turn. A line waits for its timeout, and is then refused. An earlier run may have saved a named sender's line, so there the stream ends with `busy`.

**Cost.** A line that gets its turn late has its whole timeout again for being saved.

**Test.** `TestALargeLineWaitsBehindStalledUploadsOnlyForItsTimeout`, which failed before.
