# `enrol` and `expel` said wrong things of the relay

**Found by** two independent testers (models), on the operator's tools and as a household.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `set relay none`, a second `enrol` said that the relay reaches the Body, which named none. | Both sides skipped that step once the code was used. | `enrol` always opens the line. The co-op admits the new pass if the caller is a member of the Body that it holds under that code. | `TestASecondEnrolmentBringsTheRelayBack` |
| A home that had used the relay before it enrolled was "expelled", and still served. | `expel` revokes by the note, and an earlier admission keeps its own note, so that no home can claim another's. | `expel` also works the home's name out from the pass in its outline, which no home can forge. | `TestAnExpulsionEndsAnAdmissionFromBeforeTheEnrolment` |
| After the co-op's machine was replaced, `health` said for good that its relay could not be reached. | `enrol` kept the old key beside the new, at the same address. | The co-op's relay takes the place of another at its address. | `TestAnEnrolmentDropsTheRelayThatTheCoopsHasReplaced` |

## After a kill

If the co-op's holder was killed between its join and its note of that, `expel` said that it had succeeded, and left the membership and the sealed copy. This was found by reading.
A code can name any Body, so the note is all that shows the membership to be that home's. The holder now notes that the Body has admitted it before it stores the membership, and `expel` goes by that.
To spend the code at that point would have left a home unable to finish after the same kill.

`TestAnExpulsionEndsAMembershipThatWasNeverNoted` was marked to fail. It kills the holder after an enrolment and takes the last note back, which leaves the register as that kill would.
