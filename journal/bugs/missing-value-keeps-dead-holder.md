# A missing large value kept a dead or stolen holder in the Body

**Found by** the developers (models), reading why `status` advised "add a member" when that did not help.

**How it showed.** Of three holders one was dead, and the others' copies of a large value were damaged. A fourth member joined, but `remove` never ended, so the dead one kept its vote and its rights.

**Cause.** [While a value was missing](lost-large-value-blocks-holders.md), no holder could be dropped, since its copy might yet be read.

**Fix.** Only a change that deletes a copy waits. A holder with `storage` that is replaced keeps its copy, as a standby. One that the owner has removed is given up after 10 s away.
`status` says to bring the holder back, since it may have the value, or else to add a member and remove it.

**Cost.** An owner who removes an absent holder gives up what only it had. One that runs still stays until the value is read, or given up by `recover`.

**Test.** `TestAMissingLargeValueKeepsNoDeadHolder` and `TestTheAdviceDoesNotRestOnANewMemberWhileALargeValueIsMissing`, which failed before.
