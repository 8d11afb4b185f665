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

**Why nothing on the host can close it.** Take a host that has passed its last check, and then falls silent. It is either dead, or its machine is frozen with the request in the network card, or the request waits in a router.
The others get the same bytes in all three. In the first they must go on, so they do in the others, and there the request arrives later without any instruction of the host's running.
So a kernel timer that kills the host when its lease ends would cover only a stopped process, and make every long pause a crash of all its Bodies.

**Cost.** None.

**Test.** `TestFilesAndCommandsCheckTheLeaseLast`, which failed before. `TestAHostThatIsPausedAfterItsLastCheckDoesNotAct` is an expected failure.
