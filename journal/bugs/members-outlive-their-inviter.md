# Members that a stolen device let in stayed unquestioned

**Found by** the project's own reasoning, before any tester.

**How it showed.** `remove` ends a device's tokens and invites. Members that have already joined through them stayed, and were named once, in its output.

**Cause.** The log cannot tell the members that a device's owner invited from those that its thief did. Both use the same key and leave the same records, so any rule that removes the thief's also removes the owner's.

**Why no rule can fix it.** Take two runs. In one the owner invites a phone from the laptop, and later loses the laptop. In the other a thief takes the laptop and invites a phone. Every record, key and address can be the same,
and so is the command, `remove laptop`. Whatever the Body does, it does in both: it keeps the thief's phone, or evicts the owner's, whose host then deletes its copy. Only the owner knows which run it is, so `remove` lists the candidates.
Even that list rests on records that the stolen member wrote, and members are trusted. That is why the manual says to check all members.

**Fix.** The Body asks its owner, and saves the question. A removal without `--keep-tokens` marks as *unconfirmed* each member that the device let in, directly, through its tokens or through another such member, and any that those let in later.
That is a trouble, which fails `health` until each is kept or removed. `--keep` answers in the same call, and `keep` later. An unconfirmed member cannot confirm any, unless no other is left.
If the device also let in the member that asks, it was its owner's until then, so earlier invitees are not in question. That spares most who retire a founder from its heir.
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
The commit was undone. Refusing even when nobody is confirmed would leave the owner dependent on an operator or on `recover`, and letting a refused member keep or remove gives the thief the same. A fix needs a proof of ownership that is no membership, such as a key that the owner stores apart.
The tester also found that an MQTT user that such a member added could still publish, since the broker never asks whether a user's issuer is confirmed. That stays open with the rest: while the member has its rights, it can send values without any user.

**Cost.** A thief's member and its MQTT users keep their rights until the owner removes it. Retiring an honest inviter without `--keep-tokens` can leave the Body unhealthy until a `keep`.

**Test.** `TestTheOwnerMustDecideOnEachMemberThatAStolenDeviceLetIn` and `TestMembersFromBeforeTheOneThatAsksAreNotInQuestion`. They replace a marked test that required the invitee to go unasked.
`TestAMemberThatKeepsItselfCannotLockTheOwnerOut` failed until the commit was undone. `TestAnUnconfirmedMemberHasNoRightsUntilItIsKept` and `TestAnUnconfirmedMembersMQTTUserIsRefused` are marked to fail.

**Still open.** No fix has been tried for the data that such a member gets. Plans could pass it over, which would also stop the owner's own devices until a `keep`. The test covers components, and not holding. `TestAnUnconfirmedMemberRunsNoComponent` is marked to fail.
