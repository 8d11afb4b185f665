# A schedule that follows a variable forgot its runs

**Found by** a developer, when a change to the schedule's [note of its zone](zone-depends-on-host.md) broke the tests of alarm clocks. Only programs of version 5 had it.

**How it showed.** A `schedule` whose `at` names a variable was without a host at its moment, in a zone east of UTC. Despite `late = "run"`, it did not run afterwards.

**Cause.** A clock that follows variables keeps its state beside them, and had one place for all keys. So the note of the local time replaced the record of runs, and the schedule seemed to have begun only after its moment.

**Fix.** The second key has a place of its own (`program/pairing.go`).

**Cost.** Such a schedule stores both, as any other does.

**Test.** `TestAScheduleThatFollowsAVariableMakesUpAMissedRun` failed before.
