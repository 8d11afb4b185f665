# Rules for empty, old and cloned disks

## The problem

Raft assumes that a disk never goes back in time. In a home it does: a card is reflashed, a backup is copied
back, a VM is restored or started twice. One such disk is enough. If A and B saved a value, A is restored and B is
away, then A and C elect a leader that lacks the value. A restored leader can also win one term twice, after which
two logs hold different entries under the same index and term, and Raft cannot see the difference.

The hard part is that an honest reboot must still work with one holder away, within five seconds.

## Options that lost

| Option | Why not |
|---|---|
| Trust Raft to notice | It panics if the old leader is still there, and notices nothing under a new one. |
| A voter id for each disk | Catches an empty disk, but a restored one brings its id back. Kept as one rule of several. |
| Discount the votes of empty logs | Again empty only. |
| Hear from n−q+1 others after each start | Safe without evidence, but with three holders that is both others, so one lost host and one reboot stop the Body. Kept as the owner's strict mode. |
| Rejoin only through a leader's commit | Needs a majority without the restarted host, so a power cut of the house never ends. |

What remains is evidence that the disk cannot carry back with it: the identity of its files, a count of syncs in
the machine's memory, and marks (boot and count) that the other members remember.

## The model

`internal/model` searches breadth first through three holders running a small Raft. The disk of one is imaged
at any moment and later started again, in place of the original or beside it. Any message may be lost and any
machine may lose power. A state is bad if two values were acknowledged at one position.

The first version counted syncs exactly. A safe world with one power cut then had up to 12 million states, and some
did not finish. Marks only ever conflict across the image, so the model now counts one sync past it and no more. It also
folds states that differ by exchanging the two peers, and leaves out the timed saving of marks, which can only add
evidence. The 12-million world shrank to under half a million.

States searched, with two terms and no bad state (`go test ./internal/model -deep -v`):

| World | 1 entry | 1 entry, 1 cut | 1 entry, 2 cuts | 2 entries |
|---|---|---|---|---|
| No fault; nothing may be retired | | 140,662 | 821,312 | 71,971 |
| Empty disk | 28,313 | 270,050 | | 122,885 |
| Files copied back | 24,409 | 260,593 | | 125,790 |
| Snapshot put back, no reboot | 53,069 | 446,519 | | 263,230 |
| Image and reboot, everyone greets | 49,834 | 426,104 | | 251,648 |
| Image and reboot, whoever knows better greets | | 564,975 | 2,535,646 | 301,951 |
| Clone of an image, everyone greets | 186,125 | 2,066,178 | | 1,155,773 |

Each of twelve rules is needed: with it off, the search finds a bad state, and `-v` prints the shortest way there.

## The wrong guess: marks are enough

We believed that a restored image gets past the roll call only if everyone who heard from it since is unreachable.
The search refuted that with every member present, so strict mode would not have helped.

1. A leader sends an entry before its own sync, so the entry carries the old count. B acknowledges, the leader syncs,
   reports the value saved, and dies. Restored, it matches B's mark exactly, and wins C's vote. Only one host failed.
2. A follower acknowledges with a new count. The leader holds that mark in memory for up to a second, and restarts
   within it.
3. A peer greets a clone, restarts before saving the clone's mark, and accepts the original again.

With leaders that sync before they send, and peers that never restart within that second, the restored image is safe
(109,620 states), so the first two are the only such gaps within these bounds. But closing them that way puts two more
syncs in series on every value. Two rules close all three at no cost to values:

- **Floor.** A greeting says where the greeter's log ends. A replica that has just started neither campaigns nor
  votes for a log behind that. The log is evidence that is never late.
- **SaveBoot.** A member saves a new boot's mark before it greets that boot.

## What is left

With all the rules, a disk image put back across a reboot does harm only if the roll call ends without a member that
knows better: one that holds a later mark, or a log ahead of everyone present. Cut that case out of the search and it
finds nothing. It cannot be closed, because those present see exactly what an honest reboot would show.

A clone of an image is wider. If the original keeps running and the roll call ends without some member, the original
and the clone can each form a majority with one peer, though nobody knew better at the time. Strict mode closes both.

The model has three holders, one bad disk and no changes of membership. The product is weaker than the model in two places. It
drops a floor once that greeter is lost or, unless strict, 3 s after the roll call. And it starts the write of a new boot's
mark at once but does not wait for it, which leaves a clone a window of one sync. Five holders, swaps and the real code
are the simulator's job.

## Evidence at second hand

The model treats a roll call as a set of members that answer. It missed that a member can be up, know better, and not
answer: one that still hears the original refuses the clone's connection, and the clone counts it as away. With one link
cut between the leader and a follower, and the leader's image started, 51 of 300 simulated runs forked or repeated an effect.

| Option | Verdict |
|---|---|
| The refusing member tells the clone | Not built. It needs a verdict in the handshake, and does nothing if the clone cannot reach that member. |
| Wait for everyone whom any answering member hears | Not built. Two phones never reach each other, so one of them rebooting would wait for ever. |
| A member asks those that it hears before it answers | **Chosen** (`body/inquiry.go`). 2,000 of 2,000 runs pass. |

The member that is asked stays silent while it hears another boot, and otherwise saves the new boot's mark, so that it will
refuse the original later. The first version waited for that save unconditionally, and one stalled disk then held up every
restart (seeds 268, 957 and 1064); a stalled member now answers from memory. The model does not include inquiries.
