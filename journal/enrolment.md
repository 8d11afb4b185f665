# Enrolment

**The decision.** A co-op gives each home one code. With it, one command on a host at home makes a backup key, gets the relay, and has the [blind holder](blind-holder.md) join. The operator's key is no part of that.

## The problem

An independent tester (a model) set up thirty homes as a co-op would. Each took eight commands, and three pieces of text had to pass between the household and the operator: the relay's name, the home's name at the relay, and an invite. Nothing made a backup key, without which nobody opens the holder's copy.
The operator saw a home only with a key that could read it, and could not use that key for `status`.

## The design

The household's command does each step only if it is missing, and keeps no note of its own.

| Step | If it is interrupted there |
|---|---|
| It checks the version and the members, and claims the code for its Body. | Only that Body can use the code, and it no longer expires. A code that is refused has changed nothing at home. |
| It writes the key, syncs it, and records the public half. | A file with a key is taken up, and an empty one is replaced. The co-op gets no copy before this. |
| It names the relay, and the holder admits the home there. | One code admits one name, so a repeat under another pass ends the first. |
| It makes an invite of one minute, and the holder joins through the relay. | A Body that lists the holder already sends no invite, since a member may always ask again. |
| The holder marks the code as spent. | A repeat then only reports. It cannot bring back a holder that was removed, or an admission that was revoked. |

Whoever has a code decides which Body the holder joins. So the holder takes only a remote holder's place, never gives a home the rights of a host's first Body, and refuses a Body that it holds under another code, since `expel` would then delete a stranger's copy.

## Options that lost

None of these was built.

| Option | Why it lost |
|---|---|
| The household makes the code, as with `invite` | The holder cannot reach a home before the relay admits it, and the home has no name there before it knows the relay. That is two hand-overs at least. |
| A voucher that the relay checks by a signature | It would let the relay run on another machine, but takes a new message on each line, and a list of spent vouchers at both. One machine serves 12,000 homes, so the two share a folder. |
| The key as a recipient of the schedule, with no place | `backup off` and the next `backup schedule` would silently take it away, and `coop backup` would put the operator's in its place. It is a setting of its own. |
| The key in the host's folder by default | It would burn with the house. The command makes the owner name a file. |
| `enrol --admit`, to let the operator in at once | Most would take it unread. It is a second command, which says what the key allows. |

## Who needs a visit

The holder knows which members are up, and which sleep, so `coop list` shows every enrolled home without any key. It tries the key on each, which saves the hand-over after `coop admit`.
A home needs a visit if nobody answers, or its trouble comes with a member that is down and no sleeper, or with a bad or copied disk. A failed value, a doubt, or a wait that `vouch` ends can be dealt with by `--home`.
The name from the code comes before the Body's own label, or one household could take another's commands.

## A trouble that lost nothing

The tester's homes stayed in trouble after a 10 s outage, and a rollout skipped them. The cause was one sort of report: the broker says that a lost host *may* have held messages at QoS 0, and each report counted as a failure until `dismiss`. A source's possible losses had never been a trouble.
The broker now marks such a report, and the judge lists it as a possible loss. It still enters `errors`, where programs look for it. Nobody dismisses it any more, so it is bounded by the unread values there, and not by a count since the last dismissal.
To clear every report after some quiet time was the other option. It would hide messages that are known to be lost.

## Evidence

`BODYLINE_FULL=1 go test ./e2e/coop -run EnrolledHomes -town-homes 30` puts each home behind a router, with two hosts and the broker model's devices. Five homes are down at a time, by a kill, a reboot or a power cut, and once the co-op is too. A rollout is run again whenever it stops.
On three cores, no device saw a violation, and the rollout reached all thirty. Seven homes needed a `dismiss`, each because the model's devices do not mark their repeats at QoS 2. The list of visits then had exactly the two homes whose hosts were left dead.
With `-town-seed 2` it was the same, with five dismissals. A first run never became healthy, and had no violation either. The model's visitor hangs up on its messages, which the broker rightly kept reporting, so it now comes only at the end.
With seeds 9041, 27183, 5519 and 88007, on a later build, it was the same again, with four to seven dismissals.

While homes keep failing, a rollout keeps stopping, since it cannot tell a power cut from a program that takes its hosts down.

## A home without a copy

An independent tester (a model) enrolled homes of one to four hosts. Each was told to keep the key to the co-op's copy, and `coop list` said `ok`, but only the home of two had one. A remote holder keeps a copy only while the home needs it for a majority, or as the standby of a chosen single holder.

`enrol` now says when there is a copy and how a lone host gets one, and `coop list` names the homes that have none. `TestTheCoopSaysWhenItHasNoCopyOfAHome` failed before.
A standby for every enrolled home would serve households better. It was not built, since it changes who may be seated in homes of three, and the co-op's cost for them, and neither has been simulated.
