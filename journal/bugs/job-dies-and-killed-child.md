# A background job died at its first warning, and a killed child counted as a clean failure

**Found by** an independent tester (a model), by comparing the manual with the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `job >/dev/null &`, as the manual advises, died at its first write to stderr. | The host closed that pipe a second after the command exited. | The host reads and discards what comes later, and so does [the warden](../command-warden.md) once the host has stopped. | `TestAJobLivesOnAndMayPrint`, `TestAReleasedJobMayPrintAfterItsHostHasStopped` |
| A script's child acted and was killed. The script exited with 137, and the action counted as failed. | Only a signal to the command itself put it in doubt. | So does 128 plus the number of such a signal. | `TestAScriptWhoseChildIsKilledMayHaveActed` |

**Cost.** A program that has its own use for 129, 130, 131, 137 or 143 is put in doubt too, or tried again if it is `repeatable`.

The manual also said that a job always lives on, but systemd ends it with the service. `KillMode=process` would spare it, and also any command whose warden had been killed, so the manual changed instead.
