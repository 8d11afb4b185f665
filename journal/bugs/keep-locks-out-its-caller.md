# Keeping members locked out whoever was keeping them

**Found by** an independent tester (a model), on access and connectors.

**How it showed.** In three ways, each after `coop revoke`. An operator who had been admitted on an invitee of the revoked host could keep nobody. If every member was in question, the first one kept took that right from the caller. And if the remote holder was kept first, nobody at all could keep the rest.

**Cause.** A removal trusted the member that asked, but not the member whose token or operator asked, so it put its own caller in question. `keep` let an unconfirmed caller confirm others before itself. It also left the decision to any confirmed member, although a remote holder takes no commands.

**Fix.** A token or an operator's key now stands for the member that it descends from, unless that member is the one being removed. An unconfirmed caller's member is kept first; if it is not named, `keep` refuses before it saves anything. A remote holder does not count as one that could decide.
Confirming the caller's member unasked was weighed, and lost: `keep` should confirm only what it is told to.

**Cost.** As with a member's own key, if the removed device let in the token's issuer, the members that joined before that issuer are no longer questioned. `remove` still lists the device's invitees. Nothing new is stored.

**Test.** `TestTheTokenThatRemovedADeviceCanKeepItsInvitees`, `TestKeepDoesNotLockOutItsCaller` and `TestAConfirmedRemoteHolderLeavesKeepingToTheMembers`, which failed before.
