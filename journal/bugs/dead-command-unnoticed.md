# A sensor's crashed command went unnoticed while a child lived

**Found by** an independent tester (a model), on sensors and files.

**How it showed.** No reading came for 40 s, and `health` passed.

**Cause.** The sensor waited for the end of the output, which the child held open.

**Fix.** It waits for the process, gives children a second to print, and kills the group (`device/process/output.go`).

**Cost.** A script that leaves its work to a background child must now `wait`.

**Test.** `TestACommandIsDeadThoughItsChildLives`, which failed before.
