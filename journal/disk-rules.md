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

What remains is evidence that the disk cannot carry back with it: the identity of its files and of its machine, a count of
syncs in the machine's memory, and marks (boot and count) that the other members remember.

## The model

`internal/lab/model` searches breadth first through three holders running a small Raft. The disk of one is imaged
at any moment and later started again, in place of the original or beside it. Any message may be lost and any
machine may lose power. A state is bad if two values were acknowledged at one position.

The first version counted syncs exactly. A safe world with one power cut then had up to 12 million states, and some
did not finish. Marks only ever conflict across the image, so the model now counts one sync past it and no more. It also
folds states that differ by exchanging the two peers, and leaves out the timed saving of marks, which can only add
evidence. The 12-million world shrank to under half a million.

States searched, with two terms and no bad state (`go test ./internal/lab/model -deep -v`):

| World | 1 entry | 1 entry, 1 cut | 1 entry, 2 cuts | 2 entries |
|---|---|---|---|---|
| No fault; nothing may be retired | | 140,662 | 821,312 | 71,971 |
| Empty disk | 28,313 | 270,050 | | 122,885 |
| Files copied back | 24,409 | 260,593 | | 125,790 |
| Snapshot put back, no reboot | 53,069 | 446,519 | | 263,230 |
| Image and reboot, everyone greets | 49,834 | 426,104 | | 251,648 |
| Image and reboot, whoever knows better greets | | 564,975 | 2,535,646 | 301,951 |
| Clone of an image, everyone greets | 186,125 | 2,066,178 | | 1,155,773 |
| Clone on other hardware, any split | 33,605 | 370,514 | | 169,491 |
| Image and reboot, the peers hear each other | 49,834 | 587,672 | | 251,648 |
| Clone, the peers hear each other, the one asked cannot write | 186,125 | 3,202,711 | | 1,155,773 |

Each of sixteen rules is needed: with it off, the search finds a bad state, and `-v` prints the shortest way there.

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

## Evidence at second hand

The first model treated a roll call as a set of members that answer. It missed that a member can be up, know better, and not
answer: one that still hears the original refuses the clone's connection, and the clone counts it as away. With one link
cut between the leader and a follower, and the leader's image started, 51 of 300 simulated runs forked or repeated an effect.

| Option | Verdict |
|---|---|
| The refusing member tells the clone | Not built. It needs a verdict in the handshake, and does nothing if the clone cannot reach that member. |
| Wait for everyone whom any answering member hears | Not built. Two phones never reach each other, so one of them rebooting would wait for ever. |
| A member asks those that it hears before it answers | **Chosen** (`body/inquiry.go`). 2,000 of 2,000 runs pass. |

The member that is asked stays silent while it hears another boot, and otherwise saves the new boot's mark, so that it will
refuse the original later. The first version waited for that save unconditionally, and one stalled disk then held up every
restart (seeds 268, 957 and 1064); a stalled member now answers from memory.

That left a member which cannot write, because its disk is stalled or full, free to clear a clone, restart, and accept the original.
The story `forgetful-witness` forked or lost values in 155 of 300 runs.

| Option | Verdict |
|---|---|
| Never answer from memory | The first version. An honest reboot and one stalled disk stop the Body. |
| The asker asks again after the restart | Not built. By then the original may have been heard. |
| A starting member replaces its marks with its peers' | Not built. It would lose its own evidence against the clone. |
| A starting member keeps its peers' marks beside its own, until one chain covers them all | **Chosen** (`recollect`). 1,000 of 1,000 runs pass. It also serves a member that was simply off. |

**A second wrong guess:** that an inquiry is as good as a greeting. Once the model had inquiries it refuted that in 17 steps. They
passed on marks but no floor, so the first gap above was open again for a holder heard only at second hand. The story `image-past-a-cut`
then lost saved values in 9 of 300 runs of the real code, and in none of 1,000 with the floor passed on. Our first fix had the asker
send one merged floor, judged by its own list of holders, and 11 of 200 runs of `heir-restarts` missed the five seconds.
The starting member now gets each log's end and judges for itself, and campaigns at once when its floor lapses.

## The identity of the machine

An image keeps every inode. Started beside its original across a complete split, it forked the Body or broke another promise in 246 of 300
runs of `clone-across-a-split`. But it runs on other hardware, which it cannot take along. With that evidence 1,000 of 1,000 pass.

The danger is a false alarm, since one on every holder stops the Body until the owner vouches. These choices come from how the
interfaces are known to behave; they were tested on made-up `/sys` trees, not on such machines, and the macOS call has only been compiled.

| Option | Verdict |
|---|---|
| `/etc/machine-id`, the host name, the filesystem's UUID | They are in the image. |
| One hash of all signs | It changes when a service stops running as root, or a driver loads late. |
| Addresses by interface name | Names swap. Each kind of sign is a set, and differs only if nothing is in common. |
| Any address that the kernel calls permanent | Small boards and WSL make one up at each boot, and USB adapters move. Only PCI, virtio and Xen count. |
| The disk's WWID | The kernel's choice of one changes between versions. Its serial number is used. |
| Let a matching firmware UUID overrule the rest | Cheap PCs of one make often share it, and those are the ones that get cloned. |
| Trust a sign only once it has outlasted a reboot | A machine that is set up and then cloned would have none. |

## A second container

The design admits an image after a *reboot*. Ours was wider. A second container has an empty `/dev/shm`, and so has a snapshot that is
mounted under another path, so both passed for a reboot on a machine that had never stopped.

| Option | Verdict |
|---|---|
| The folder's inode and birth time | The anchor has those already. An image keeps them. |
| The same boot id, but no marker | Every restart of a container would look like that, and would have to wait for every holder. |
| The device number alone | It changes between boots. |
| The container's id or namespaces | They change at an honest restart too. |
| **Another volume within one boot** | Chosen. An image cannot be mounted beside its original under the same number. |

A marker left by a run that has ended overrules it, so a disk that is unplugged and comes back under another name raises no doubt.
This was checked with an ext4 image on loop devices: the image regained a majority before, and now does not; a restart with an empty `/dev/shm` still does.
That left out a container whose disk is detached while it restarts, as network volumes are: it has a new number and no marker, and needed a `vouch`.
So the kernel's `diskseq` is noted too, and a volume that has since been detached raises no doubt. The price is that an image passes
if it is from before its original's disk was last attached, where it had to be from before the last boot.
The btrfs and ZFS ids follow how those filesystems are known to behave, and were not run.

## What is left

With all the rules, an image does harm only on hardware that looks the same, and only if a member is out of reach of both the starting
host and those that answer it. The model is safe once either is taken away, and `TestTheAdmittedGap` prints the shortest way when both hold.

- *Put back*, it also takes that the absent member knows better: it holds a later mark, or a log ahead of everyone present.
- *Beside its original*, as on a cloned virtual machine, the two can each form a majority across the split, though nobody
  knew better at the time.

Neither can be closed, because those present see exactly what an honest reboot would show. Strict mode closes both by not surviving that reboot.

The model has three holders, one bad disk and no changes of membership. The product is weaker than the model in one place: it
drops a floor once the member that told of it is lost or, unless strict, 3 s after the roll call. A floor heard at second hand outlasts
the loss of its own holder. Five holders, swaps and the real code are the simulator's job.

## When the floor lifts

A holder that has just started supports no candidate behind the longest log that it has heard of, for 3 s. With the roll call's
second, that leaves one for everything else in promise 4. Meanwhile the others' campaigns fail, and their backoff grows to 2 s.

The first cure let a holder cut its backoff short, once, on hearing from a candidate that was behind. Two seeds in 100,000 still failed:
in one the restarted holder had no state and never campaigned, and in the other the two that answered split the vote and then
waited the full backoff. The holder now says that its floor has lapsed, and all begin the election afresh. Those seeds had a leader
after 4.0 and 3.8 s. Shortening the floor would also have done, but it is what holds back an image with a short log.

One second is still not always enough. In seed 48712 a leader came 4.15 s after the loss and took 0.7 s to save its first entry; in 610482 the Body saved
again after 4.1 s, but a sender stayed with the host that was cut off. They miss the limit by 0.06 and 0.24 s. Both floors were at second hand, from a holder
that had since been lost. Two trials, neither committed:

| Design | Recovery | Price |
|---|---|---|
| Gateways hold requests for 5 s, not 4, so they are not refused just before the leader appears | 610482 still fails | |
| A member stops passing on the log of a holder that it has lost for 1 s | 610482 passes; a story aimed at this case had a late leader in 51 of 200 runs, not 120 | With an image put back, and the holder that knows better out of reach for 2 s, 355 of 1,000 runs lost saved values, not 159 |

The three of those 159 that were traced are the admitted gap: that holder was out of everybody's reach when the roll call ended. The second design
would have widened it to gain a fraction of a second in one run of 100,000, so the floor stays and the miss is documented.
