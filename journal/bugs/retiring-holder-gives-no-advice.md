# A retiring holder refused an invite, and did not say who could give one

**Found by** the developers (models), following a lead.

**How it showed.** A member had joined and never run, and a board that declines to hold was running. The lone holder was removed, and waited for an heir. The absent member, as the only possible one, could not be removed.
`invite` on the holder said that its caller "has since been removed or revoked", so the Body looked stuck.

**Cause.** A retiring member may be stolen, so it invites only while no other runs. The board could have invited all along.

**Fix.** The refusal says so. Once an heir has joined, the first removal ends and the second is accepted.

**Cost.** None.

**Test.** `TestARetiringHolderSaysWhoCanInviteItsHeir`, which failed before.
