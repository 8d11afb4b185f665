# Who holds

**Any member with a working disk can hold.** Those that offer `storage` always keep a replica. Others *stand in*, only to
reach three holders: first those that can be dialled, then those that do not flap. Each change of holders opens an epoch
when it begins and another when it ends.

## The problem

Only members with `storage` held the log, so a home of one server, a laptop and a board ended with the server's disk. On real
processes, `status` said "survives no loss", and that was all. Holders also changed within an epoch, and a wiped holder was
missing from the list although its vote still counted.

## Options

| | Why it lost, or won |
|---|---|
| Make `storage` the default of every join | It already was. People give `--offer display`, which replaces it, and old Bodies stay as they are. |
| Every member keeps a replica | Every board's flash takes every write, and a large Body's leader sends each entry up to 15 times. |
| A witness that votes but keeps no data | A saved value would be on one disk, which is the loss to be survived. |
| **Stand-ins, to reach three** | The fewest extra disks that keep promise 2. |

Only the last was built. The price is availability: a server that ran alone now needs one of the other two awake. `--hold=false` takes that
back, and `status` says what it costs. It is the host's setting and not the owner's, because the flash is the host's.

## Not trading places

A new stand-in costs a copy of the state, and two plans.

- A standby replaces a silent holder after 10 s, since it has the data already. A stand-in is recruited after 5 minutes, or at once
  if a disk is full or a holder retires. Otherwise every nap of a laptop would copy the state to a board.
- A holder gives way only to a member of a better kind that has been in touch for 30 s. The clock runs from its return. The old
  score ran from its loss, by which a laptop that woke for a few seconds in the night was steady at once.
- Stand-ins never count toward five. Two of them beside three returning members would otherwise have grown the set.

The choice is a pure function, and `internal/core/holders/testdata` has its transcripts.

## Who is fit

A replica is fit if it is ready, and has the log and the blobs up to a mark. The leader alone judges that, and the choice of holders, `remove` and every `status` go by it.
Before, each had its own proxy, and seven bugs came of the gaps between them.

| The mark | Why it lost, or won |
|---|---|
| Where the log ended at the last review | A disk that steadily trails by 100 ms never reaches it. |
| A number of entries or bytes behind | No one figure suits both an idle Body and a flood. |
| Where it ended a second and two round trips ago | Not enough alone: a holder that has just returned may lack a whole burst that is newer than that. |
| **That, or where it ended when the replica returned, if later** | Both stay put until they are reached. |

A blob that no replica has counts against none, or one lost file would stop every change of holders. A holder that is behind ranks as a quiet one does: it keeps its seat for 10 s, and then gives way to a fit standby.
No change is made to a set that could not save at once, and while any holder is unfit, no fit one gives way to a member that is merely of a better kind.

## One epoch, one set

A plan *after* each change would leave a moment with new holders in the old epoch. So the plan is in the same record as the change,
and the ledger rejects a change of voters without one. Leaving the joint state needs no plan: the outgoing set is shown until the
record after it, because a majority may not yet know. The plan carries the holders' names, so a wiped seat keeps its name.
A change that waits for a plan also takes in whatever plan was due, so a third member's join costs one plan more than before, not two.

Plans of format 1 name no holders, and changes under them are judged as they were. The rules about who must remain only became
looser, except behind a new field of the record that retires a member.

## Learning that a joint state has begun

After a power cut in a swap, the newcomer can have the only log that the others may vote for, while no replica knows of the commit that gave it a vote.
A member's saved view does know. Twice the replica searched its log for the entry by what it held: first by the view's head, which committed a stale entry with the same bytes, and
then by the view's plan, which rested on an argument about epochs that no model covered. Now the view carries the entry's index and term (`JointAt`), and the search is deleted.
What remains is Raft's own rule, that a log which has a committed index under the same term has that entry, so there is nothing of ours to model. It also covers changes of format 1.
Without it, `dark-in-swap` fails 25 of 1,500 seeds; with the search, or with the position, none.

## What it gains

| Check | Without stand-ins | With |
|---|---|---|
| Story `one-storage`, 50 seeds | 50 fail | 0 fail |
| A format 1 Body of server, laptop and board, upgraded; the server is killed and its folder deleted | no copy left | 3,000 of 3,000 sums arrive, in order |

## Wrong guesses

- That counting members was enough to allow a removal. `remove --shrink` then waited for a member that was off, or had no disk. An
  accepted shrink now counts only those that are there, after 10 s. At once was too soon: it went to one holder while a joiner was starting.
- That a copy always ends when its connection does. A newcomer that rebooted lost its seat at the leader through another member's word, so
  the loss that followed aborted nothing, and it stayed a standby without state for good. Regaining a seat now counts as a reconnection.
- That a seat which was handed back could be forgotten. Its files stay, and a later restore made `status` report a bad disk on a
  member that held nothing: 4 of the first 600 seeds never settled. They are still not deleted, because an outgoing holder's log may be
  the only one that can win an election among those that missed the change.
- That a wiped holder was a newcomer like any other. It had not settled, so a board was given a seat, and a copy, for 30 s.

## A full disk

Each member's greeting says what is wrong with its disk, so every `status` shows it. A disk that is nearly full still votes, but is not
counted for losses survived, gives up the lead, and is relieved if anyone can. With a 120 MiB tmpfs under one of three holders and another
killed, sends were refused because "c has a disk that is full", and deleting the filler brought the majority back without a restart.

## The rules in full

Members with `storage` are holders, or *standbys*, which keep a copy without voting. Others *stand in* only to make up three, unless `--hold=false` spares their flash.
Members that stay on are chosen before [sleepers](../docs/hosts.md#staying-up-at-night), whatever they offer, and sleepers do not count toward five. A member without room for the Body is not chosen, and one with little is chosen last.

A holder that is silent or behind for 10 s is replaced by a standby. Without one, after 5 minutes of silence another member stands in, or five holders become three.
A holder counts toward the losses survived only when it has caught up, and the rest would still reach each other. Senders are slowed to let it catch up, and by up to half for a new or returning standby that is still behind after 10 s.

The leader is preferably a holder with `storage`, an address and a quick disk, and yields to one that reaches members that it cannot. Components go last to sleepers, members that keep dropping out, and those that only dial out and lack `storage`.
If other programs starve a host for 10 to 20 s, a busy Body moves its lead and work away for good.
