# A paused host can make one late action (open)

**Found by** the project's own reasoning, before any tester.

**How it showed.** A host that is stopped after its last check of the lease acts when it wakes, after its successor may have. With `parallel`, each action under
way can.

**Cause.** The check and the action are two steps. Whatever the last instruction before the system call is, the host can be stopped after it, and the bytes can
also wait in the network. The Body cannot tell that host from a dead one, so it must either never go on, or risk the late action. Only the receiver can refuse
it.

**Fix.** None is possible, and the window is narrower. `file` and `exec` now check the lease last, after resolving paths, fetching secrets and waiting for a
lock, as HTTP and MQTT did after connecting. A living host is waited for, so only a lost one is late. Tokens and epochs are passed on for receivers that can
refuse. [A cut](action-outlives-cut.md) no longer has the effect of a pause.

**Cost.** None.

**Test.** `TestFilesAndCommandsCheckTheLeaseLast`, which failed before. `TestAHostThatIsPausedAfterItsLastCheckDoesNotAct` is an expected failure.
