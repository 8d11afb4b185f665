# Members that a stolen device let in stayed unquestioned

**Found by** the project's own reasoning, before any tester.

**How it showed.** `remove` ends a device's tokens and invites. Members that have already joined through them stayed, and were named once, in its output.

**Cause.** The log cannot tell the members that a device's owner invited from those that its thief did. Both use the same key and leave the same records, so any rule that removes the thief's also removes the owner's.

**Why no rule can fix it.** Take two runs. In one the owner invites a phone from the laptop, and later loses the laptop. In the other a thief takes the laptop and invites a phone. Every record, key and address can be the same,
and so is the command, `remove laptop`. Whatever the Body does, it does in both: it keeps the thief's phone, or evicts the owner's, whose host then deletes its copy. Only the owner knows which run it is, so `remove` lists the candidates.
Even that list rests on records that the stolen member wrote, and members are trusted. That is why the manual says to check all members.

**Fix.** The Body asks its owner, and saves the question. A removal without `--keep-tokens` marks as *unconfirmed* each member that the device let in, directly, through its tokens or through another such member, and any that those let in later.
That is a trouble, which fails `health` until each is kept or removed. `--keep` answers in the same call, and `keep` later. An unconfirmed member cannot confirm any, unless no other is left.
At first, members that had joined before the one that asks were not in question, if the device had let that one in too. A tester (a model) had the asker join by an invite from before the theft, and the thief's member stayed confirmed. That guess is no longer made.
We first followed invites down from the device. A tester (a model) removed the member in between, or revoked the token, and the Body was called healthy with the thief's guest in it. So each later member is now in question
unless its invite is known to have come from elsewhere (`TestAMemberIsInQuestionUnlessItsInviteLeadsElsewhere`). That sometimes asks needlessly, but also covers members that joined under older versions.
`coop revoke` asks too, and `coop keep` answers for many Bodies. `coop replace` is for a broken host, and keeps all.

**What lost.** Removing them with their inviter was built and tried on a founder with three invitees: the Body lost every member but one, and `remove` failed on that one. Asking for the time of the theft would be a new option, and no safer than the list that `remove` prints.

Other rules were weighed later, and not built:

| Option | Why it lost |
|---|---|
| Removing only invitees that do not hold | A thief's device offers `storage` and may stay, while retiring a founder evicts its owner's phones and sensors |
| Removing only invitees that are away | The thief leaves one running, and the owner's sleeping laptop goes |
| Refusing `remove` until each invitee is kept or removed | The stolen device stays a member meanwhile, and scripts that retire a founder fail |

Two relatives need no change. A token of format 1 names no issuer, but ends at any `remove`, and when any owner's token of that format is revoked, which covers all who could have issued it. Devices on one input share its webhook token, which is good only for that input; a device that must be revoked alone gets an input of its own.

**Taking their rights away failed.** A review (by a model) called it unsafe that a thief's member can deploy, take a backup or remove the owner's. Commit `7dce6ad0` refused an unconfirmed member's key and tokens, as long as a confirmed member was listed.
An independent tester (a model), on access and connectors, then ran `coop revoke` on a founder. All the other members became unconfirmed, so none was refused. The thief's member kept itself, and from then on the owner's were refused, even for `keep` and `remove`. An honest `keep b,c,d` on `d` also shut out its own caller halfway.
The commit was undone. Refusing even when nobody is confirmed would leave the owner dependent on an operator or on `recover`, and letting a refused member keep or remove gives the thief the same. A whole fix needs a proof of ownership that is no membership, such as a key that the owner stores apart.
The tester also found that an MQTT user that such a member added could still publish, since the broker never asked whether a user's issuer was confirmed.

**A narrower suspension.** That attempt let *any* confirmed member suspend the rest, even one that had confirmed itself. Now a removal notes the confirmed member that asked for it, the *decider*, on each member that it puts in question.
Such a member, its tokens and its MQTT users are refused while that decider is confirmed and in the plan. A thief that keeps itself is nobody's decider, and a decider that dies locks nobody out. This needs version 5.
Suspending also while the decider is away was rejected: its death would leave a running majority that only `recover` could free.

**A dead decider locked the owner out.** An independent tester (a model), on the latest fixes, cut the power and left the decider dead. The other two holders waited for a `vouch`, and refused it as suspended: the last plan still had the decider, and without a leader no plan follows.
Now a suspended member may `vouch` on its own host, with that host's key. Its tokens still may not. So a thief's member can vouch too, as it could before there were suspensions.
`TestASuspendedMemberCanVouchWhenItsDeciderIsDead` failed before, and `TestOnlyAnOwnerMayVouch` guards the role.

**Cost.** Retiring an honest inviter without `--keep-tokens` or `--keep` shuts out its invitees' commands, tokens and MQTT users until a `keep`. For a founder, that is usually every other member. Each request and MQTT packet costs one pass over the members.

**Test.** `TestTheOwnerMustDecideOnEachMemberThatAStolenDeviceLetIn` and `TestMembersFromBeforeTheOneThatAsksAreInQuestionToo`. They replace a marked test that required the invitee to go unasked.
`TestAMemberThatKeepsItselfCannotLockTheOwnerOut` failed until the commit was undone. `TestAnUnconfirmedMemberHasNoRightsUntilItIsKept` and `TestAnUnconfirmedMembersMQTTUserIsRefused` failed before the narrower suspension, and `TestTheOwnerIsNotLockedOutIfTheOnlyConfirmedMemberDies` guards its limit.

**It ran components.** A suspended member could still be given a siren to sound, or a lock's sensor to read. The leader now tells the planner that such a member can run nothing, with `bodyline keep` in the reason.
It goes by the plan that it is making, so the plan that follows the decider's loss or shutdown gives the others their work back.
The cost is that what only the owner's unconfirmed devices can run waits for the `keep`, and their sensors do not read meanwhile. `remove` says so, and `--keep` avoids it.
`TestAnUnconfirmedMemberRunsNoComponent` failed before, and `TestUnconfirmedMembersRunTheProgramIfTheirDeciderDies` guards the limit.

**What no design can do.** Take a founder that let in the holders `a`, `b` and `c`. On `a`, the owner removes the founder, and then `a` dies. In one run `b` and `c` are the owner's, and in the other a thief's. The records are the same.
In the first, they are a majority that is promised to go on with every saved value, so they must have held the data, and must now take the owner's commands. In the second they must have neither. The same holds when no confirmed member asked.
Only a secret that the owner keeps outside every member could tell the runs apart, and then its loss would lock the owner out. So `health` fails and the owner is asked.

**It went on getting the data.** That argument does not cover an unconfirmed member that the holders can do without. As a standby or a spare holder, it got every later value.
A suspended member now has a replica only while it is a holder that no confirmed member can replace, or is needed in place of a holder that is being removed (`View.Barred`). Five holders become three for that, and a Body never grows by such a member.
A lone holder gives way only to a member with `storage`, since the only copy must not move to a phone.

At first the marked test still failed. A lone holder reads its whole copy before its last standby goes, and `remove` returned meanwhile. The removal now ends only after that.

| Option | Why it lost |
|---|---|
| Let it stand in for a holder that has died | The majority does not need it, and a thief who can switch a board off would get the data. |
| Never let it take a removed holder's place | After a founder's theft, all but one member are unconfirmed. The stolen device would stay a holder, or the Body would shrink to one disk. |
| Stop sending, and leave it its copy | The leader would keep its log for it, and it is a thief's copy or a stale one either way. |

The cost is that an honest Body has no standby until the `keep`, and that a confirmed laptop may hold in place of an unconfirmed server. A kept member is filled again.
`TestAnUnconfirmedStandbyGetsNoNewValues` was marked to fail. `TestAnUnconfirmedHolderGivesWayToAConfirmedMember` and `TestABarredMemberHasTheLogOnlyIfTheHoldersNeedIt` have the other cases.

**One sleeping member ended the suspension.** A review of the journal (by a model) noted that the argument does not cover a Body in which another confirmed member is running. The owner then has a way in, yet the suspension ended as soon as the member that asked was away.
It now holds while any confirmed member is in the plan. What undid the first attempt is met in another way: a `keep` that is made while nobody is confirmed ends all suspensions, so a member that keeps itself shuts nobody out.
A removal by the stolen device's own token suspended nobody. It does now, if a member that joined before that device, or one in `--keep`, is confirmed.
The cost is that if only a shared host is left confirmed, the owner needs its operator for the `keep`.
`TestAnUnconfirmedMemberHasNoRightsWhileAnyConfirmedOneRuns` and `TestARemovalByTheStolenDevicesOwnTokenSuspendsItsInviteesToo` failed before, and `TestAMemberThatKeepsItselfAfterItsDeciderHasGoneSuspendsNobody` guards the limit.

**A refused user was listed as working.** The last tester also found that `mqtt users` did not ask `View.Suspended`. It now marks such a user, and names the member to `keep`. A bare `mqtt keep` passes it over, or the usual step after a removal would let a thief's user in.
`TestAnUnconfirmedMembersMQTTUserIsListedAsSuspended` failed before.
