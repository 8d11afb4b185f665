# A child with its own session and environment outlived a killed host

**Found by** an independent tester (a model), on the fixes to commands.

**How it showed.** The lamp got OFF from the successor, and then ON from the child.

**Cause.** Such a child carries no mark of the command that started it.

**The fix that failed.** The kernel kills the command with the host, so the child has lost its parent before the warden looks, and needs a mark that `setsid` and `env -i` both keep.
A number in the unused limit on file locks is one, and `/proc` shows it. But Go can set a limit on a command alone only once it has started.
Of 1,600 scripts that began such a child at once, the child lacked the mark in 175 when they ran one at a time, and in 1,193 when 16 ran together. It was not kept.

**Not tried.** To stop the command with the host, instead of killing it, would keep the chain of parents. But if the warden died too, the command would hold its device for ever.
To kill whoever holds the command's pipes would hit servers that were handed them, such as a shared `ssh` connection. A spare descriptor as the mark is closed by Python's `subprocess`.
That leaves a cgroup for each command, or a process that adopts its orphans.

**Fix.** Each command has [a warden that adopts its orphans](../command-warden.md), so no mark is needed. A timeout now ends its daemons too. That entry gives the cost.

**Test.** `TestAChildWithItsOwnSessionAndEnvironmentEndsWithTheHost`, which was an expected failure before.
