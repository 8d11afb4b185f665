# A paused host can make one late action

**Found by** the project's own reasoning, before any tester.

**How it showed.** A host that is stopped after its last check of the lease acts when it wakes, after its successor may have. With `parallel`, each action under
way can.
A later review, by a model, found that any pause during a slow action does the same. A server took 5 s over ON, the host was paused, and the lamp got OFF and then ON.
On waking, the host settled its doubt as done, which erased the only report.

**Cause.** The check and the action are two steps. Whatever the last instruction before the system call is, the host can be stopped after it, and the bytes can
also wait in the network. The Body cannot tell that host from a dead one, so it must either never go on, or risk the late action. Only the receiver can refuse
it.

**Fix.** None is possible, and the window is narrower. `file` and `exec` now check the lease last, after resolving paths, fetching secrets and waiting for a
lock, as HTTP and MQTT did after connecting. A living host is waited for, so only a lost one is late. Tokens and epochs are passed on for receivers that can
refuse. [A cut](action-outlives-cut.md) no longer has the effect of a pause.

**Why nothing on the host can close it.** Take a host that has passed its last check, and then falls silent. It is either dead, or its machine is frozen with the request in the network card, or the request waits in a router.
The others get the same bytes in all three. In the first they must go on, so they do in the others, and there the request arrives later without any instruction of the host's running.
So a kernel timer that kills the host when its lease ends would cover only a stopped process, and make every long pause a crash of all its Bodies.

**The report.** A host notes an action that may have taken effect and ended after its lease. A later claim or confirmation that the ledger accepts clears the note, since no successor had begun.
Otherwise the note goes with the host's late report. If a successor has claimed a later value by then, the ledger raises the trouble `overtaken`, which stays until `dismiss`.
That also covers a repeatable effect, which leaves no doubt, and a doubt that the owner has settled meanwhile.

| Option | Why not |
|---|---|
| The successor waits out the action's `timeout` | It would prevent the slow form, but the default timeout alone breaks recovery in 5 s. |
| Keep the doubt | The action is known to be done, so `retry` would be a trap, and a repeatable effect has none. |
| Report every late "done" | An action that ended within its lease came before its successor's, so most cuts would raise a false alarm. |

**Cost.** One reading of the clock for each round. A host that is paused after the device has answered, but before it reads the answer, raises the trouble needlessly. It cannot know better.

**Test.** `TestFilesAndCommandsCheckTheLeaseLast` and `TestAnActionThatALaterOneMayHaveOvertakenIsReported`, which failed before.
`TestAHostThatIsPausedAfterItsLastCheckReportsTheLateAction` replaces a marked test that asked for no late action, which no host can give.
