# Rules for empty, old and cloned disks

**The decision.** A starting holder is stale, current or rebooted, and no timer decides which. A stale disk takes a new seat. A current one, which
the machine's memory vouches for, joins Raft at once. A rebooted one counts once the holders that have not answered it could be no majority with
its original. An answer counts only for candidates whose log is not behind the answerer's. If any holder has not answered, it takes [a second round, in a new term](new-term.md).
Otherwise the Body waits and says so. The rule is `awaited` in `internal/core/restart/rule.go`. With `strict-roll-call` off it leaves out the holders that the
newest plan has *away*, and `trust-reboots` waits for nobody.

## The problem

Raft assumes that a disk never goes back in time. In a home it does: a card is reflashed, a backup is copied back, a VM is restored or started
twice. If A and B saved a value, A is restored and B is away, then A and C elect a leader that lacks the value. A restored leader can also win one
term twice, after which two logs hold different entries under the same index and term, and Raft cannot see the difference.

With three holders, no rule survives both a reboot with one holder away and an image whose witness is away: those present see the same thing.
A design can only choose which of the look-alikes wait.

## Options

| Option | Verdict |
|---|---|
| Trust Raft to notice | It panics if the old leader is still there, and notices nothing under a new one. |
| A voter id for each disk; discounting empty logs | Catches an empty disk, but a restored one brings its id back. The id is one rule of several. |
| Rejoin only through a leader's commit | A power cut of the house never ends. |
| **Always hear from enough others to meet every majority** | **The default.** Nothing is left of one image, but a reboot while a laptop sleeps stops the Body until it wakes. |
| A majority, 1 s for the rest, and a 3 s floor on votes (`1453994`) | A timeout decides what is accepted. See below. |
| A present member saw the disk's last sync, and saw the absent ones go before it or stay after it | Not built. Idle hosts sync marks without telling anyone, and a busy one dies between a sync and its message, so honest disks would fail. The order of losses would have to be saved too, to outlast a power cut. |
| The same evidence, taken from the plan | The default until [one image lost a value](bugs/one-old-image.md) under it, and now the *lax* rule. A loss brings a plan anyway, so it costs one field, `Plan.Away`. A majority has saved it, which shows that its members were not the ones cut off. |
| A vote guard that falls when the longer log's holder is lost | The model breaks it in 17 steps (`KeepGuard`): losing a holder is a timeout too. |

`Plan.Hosts` nearly serves in place of `Away`, but lists members whose disks are full or stalled. Those can never answer, so a reboot beside one would wait.

## What the timer cost

The old roll call bet that whoever knew better would speak in time. With that holder's disk stalled for 6 s, not 2, it lost saved values in 166 of 200
runs. It also cost honest reboots up to 4 s, which made 2 of 100,000 seeds miss the five seconds. Each failed seed had added a mechanism: inquiries
through a third member, logs passed on at second hand, answers from memory by stalled disks, and news that a floor had lapsed. All are deleted. A holder that
cannot be reached or cannot write now simply has not answered, and a working leader soon records either it or the rebooted one as away.

## What each part gains, and costs

Runs of the simulator under the lax rule, 400 seeds each. A run *waits* if a client was refused for that reason.

| Story | As built | With one part changed |
|---|---|---|
| `slow-witness`, the 6 s stall | 0 fail | |
| `cloned-container`, a perfect image across a split | 0 fail | |
| `witness-lost` | 0 fail | 332 fail without the vote guard |
| `quiet-fork`, `long-fork` | 0 fail | 400 of each go unnoticed without the table of terms |
| `reboot-while-asleep` | 0 wait | Strict mode waits in all, by its definition |
| `chaos` (158 have a power cut) and `churn` (369) | 0 and 2 wait | 1 and 5 wait if nobody is taken as away |
| `one-stays-dark`: all lose power, and one stays off | 400 wait, until a `vouch` | None with `trust-reboots` |
| `floor-wait`: two reboot, and the third is lost within 0.6 s, behind a cut link | 208 wait for it | None with `trust-reboots` |

The last two rows are the price. Both lengthen an outage that had begun, and both used to end by themselves. Random faults rarely tell the rule from strict
mode, because they heal within seconds; a laptop sleeps for hours.

## A clean stop cannot shorten the wait

The strict rule's worst price is the ordinary reboot, for an update, of a board while the laptop sleeps. A clean stop knows something that a power cut does not: that the disk's
last write holds all that it ever promised. So we had that write name one other holder as its *keeper*. No start from it took part before the keeper had saved the new boot, and the keeper
refused every later one, so the first needed nobody else. Telling the keeper the last mark turned out not to be needed.

It was built, passed the model (553,263 states with an image, 3,149,260 with a clone) and 400 seeds of two stories, and **was taken out again**.

| Variant | What broke it |
|---|---|
| Any holder present may clear it | Two copies each find another. |
| A restart of the process skips the keeper | The model, in 17 steps: the original goes on with the third, and the keeper then clears an image of the stop. |
| The name stays until the disk is cleared | The model, in 18: an image that is taken while the next start waits has that start's mark too. |
| The name holds for the first start only | [A tester](bugs/keeper-outlives-vouch.md), twice in a quarter of an hour, with steps that the model lacks: a truthful `vouch`, and 40 restarts. |
| While one is away, the others are bound to each other, which would cover power cuts | When the third wakes and one of those sleeps, a running majority stands still. Not built. |

The `vouch` is the one that cannot be mended. A keeper may die, so the owner must be able to go on without it, and nothing then tells the keeper or the image. Under the strict rule a truthful `vouch` is harmless.

That was a wrong guess: the keeper can be made to forget, by keeping it in memory only. [The farewell](farewell.md) does so.

## What no rule can catch

In each of these, all that the running hosts can see is byte for byte what they would see in a sound history. A rule that stopped one would stop the other.

| Case | The sound history that looks the same |
|---|---|
| Two of three holders go back to old images, from before values that only they had | Those values were never sent, and both lost power. Spreading marks sooner would not help, since the third may be cut off throughout. |
| The owner vouches for an old image, or trusts reboots, or has one holder | An honest reboot, which is what the owner has said. Never accepting that would leave a Body whose holder is gone no way on but `recover`, which loses the same values. |
| An image is from when the Body had one holder and [no standby](bugs/early-image-stops-body.md), and starts out of reach of the others | That Body never grew, and its holder has rebooted. |
| A virtual machine is restored with its memory | It was paused. |
| A Body is released beside the living one that it was recovered from | The old one's hosts are gone. `release` could dial them, but silence would prove nothing, and the hold already asks for the owner's word. |

## The model

`internal/lab/model` searches breadth first through three holders running a small Raft. The disk of one is imaged at any moment and later started again,
in place of the original or beside it. Any message may be lost, any process may restart, and one machine or all may lose power. A state is bad if two
values were acknowledged at one position. Counting syncs exactly took 12 million states for one power cut. Marks only ever conflict across the image, so
it counts one sync past that, and folds states that differ by exchanging the peers: under half a million.

States searched, with two terms and no bad state (`go test ./internal/lab/model -deep -v`). In the last column, a leader may record who is away.

| World | No restart | 1 restart | 2 restarts | 2 entries |
|---|---|---|---|---|
| No fault; nothing may be retired | | 183,119 | 1,189,214 | 207,883 |
| Image, nobody away | | 729,147 | 3,787,398 | 862,815 |
| Image, its own holder away | | 194,285 | 1,101,131 | 42,963 |
| Image, another away | | 720,082 | 3,827,537 | 197,440 |
| Clone, nobody away | 187,519 | 4,394,005 | | 4,802,598 |
| Clone, its own holder away | 58,433 | 1,983,586 | | 244,663 |
| Clone, another away | 245,520 | 6,330,743 | | 1,430,341 |
| Image, strict, and the one away comes back | 96,732 | 1,453,532 | | 497,123 |
| Clone, likewise | 187,519 | 4,394,005 | | 1,204,891 |

Empty disks, copied files, snapshots without a reboot and clones on other hardware are safe even if every reboot is trusted. Each of fifteen rules is
needed: with it off, the search finds a bad state, and `-v` prints the shortest way there.

**What is left under the lax rule** takes a holder that is recorded as away to come back and work with the original, unknown to those who answer (`TestWhatIsLeft`). The likeliest
way is to stop a holder, clone it, and start both across a split. The model has one bad disk, one record and no changes of holders. Five holders have [a model of their own](new-term.md). Swaps
and the real code are the simulator's job.

## On real disks

The rule was tried again on three host processes, each with its own network namespace and ext4 loop device. A power cut copied the device under a frozen process, which drops
what was not synced. No saved value was lost within the promises.

| Trial | Outcome |
|---|---|
| One or both others reboot while a laptop sleeps, or it falls asleep during the outage | Resumes without it |
| Four cuts of all power under load, 3.4 million saved values | None missing |
| A cut, and one holder stays off | Waits; ends with a `vouch`, or when that holder returns, even wiped |
| A copied folder, and a block clone, across a split | Neither votes |
| An old image, with the holder that knows better present, and away | Refilled; waits for it, and is then refilled |
| An old image vouched for, and the histories meet | All three stop, also after a restart |
| Old images of two holders at once | Of three trials, one stopped, one kept everything, and one lost the last 20 values without a word |

The last is a lost majority, but the manual spoke only of one image, and now says so. Marks reach a third holder lazily, so it refuted one image and not the other.

The faults were in the advice. Two histories gave none. A wait after a reboot advised `recover` where `vouch` would do. A majority of old disks advised waiting for a
refill that cannot come. And a member that had met the copy first refused the original as a clone, for as long as the copy ran, and said so only in its log.

## Wrong guesses

**That marks are enough.** A mark is a boot and a count of syncs that other members remember. The search refuted that with every member present:

1. A leader sends an entry before its own sync, so the entry carries the old count. Restored to that moment, it matches every mark.
2. A leader holds a follower's new mark in memory for up to a second, and restarts within it.
3. A peer answers a clone, restarts before saving its mark, and accepts the original again.

Syncing before sending would put two more syncs in series on every value. The vote guard and saving a boot before answering it cost values nothing.

**That a restarted process is always current.** An image would wait, be restarted, and find its own marker. The doubt is saved until it is cleared (`KeepDoubt`).
A marker in a temporary folder can be part of an image, so it names the boot too.

**That the first answer stands.** A holder answered from a long log and was then shown to be the stale one. The guard waited for that log for ever, in 22 of 150
runs of `forgetful-witness`. The shortest answer counts.

**That the roll call's second served only disks.** It also gave a member that had kept the Body's time a chance to get in touch, and without it leaders went by
calendars. Now only a leader that lacks the time waits (`timing.KeeperWait`).

## Two histories

Comparing the chain of records missed two cases: one chain is a prefix of the other while its values go further, or they parted over 1,000 records ago. A ledger
now keeps, for good, where each term ended and which boot led it, and a greeting says how far its sender has applied. The boot is needed because both sides
can elect the same term. Setting aside a disk that is too old to compare was the other option, and would discard a history without a word.

## Hardware signs

We hoped to delete them. None is needless: they alone catch a clone in the case that is left, under `trust-reboots`, and in a Body of one holder. With them
off the model forks (`MachineIdentity`). No more are added.

The danger is a false alarm, since one on every holder stops the Body until the owner vouches. These choices were tested on made-up `/sys` trees, not on such
machines, and the macOS calls have only been compiled.

| Option | Verdict |
|---|---|
| `/etc/machine-id`, the host name, the filesystem's UUID | They are in the image. |
| One hash of all signs | It changes when a service stops running as root, or a driver loads late. |
| Addresses by interface name | Names swap. Each kind of sign is a set, and differs only if nothing is in common. |
| Any address that the kernel calls permanent | Small boards and WSL make one up at each boot, and USB adapters move. Only PCI, virtio and Xen count. |
| The disk's WWID | The kernel's choice of one changes between versions. Its serial number is used. |
| Let a matching firmware UUID overrule the rest | Cheap PCs of one make often share it, and those are the ones that get cloned. |
| Trust a sign only once it has outlasted a reboot | A machine that is set up and then cloned would have none. |

Two containers show the same signs, but an image cannot be mounted beside its original as the same volume. So another volume within one boot of the machine counts
as a copy, unless the earlier one was detached (`diskseq`) or a marker shows that its run has ended. LXC and nspawn cover the boot id with their own, which made every
clone a reboot, and forked a Body. A boot id that is not on procfs now counts as the same boot. The btrfs and ZFS ids were not run.

## A new owner, or an old copy

`chown` and a copy written over the files both keep the anchor's inode and move its change time.

| Option | Verdict |
|---|---|
| Ignore the change time | A restore of every holder from copies would pass. |
| A new inode for the manifest at each stop | ext4 soon hands out the same number again. |
| **The manifest of a clean stop names its own inode and birth time** | Chosen. The next start replaces that file, so no older copy fits. It also catches a restore that skips the unchanged anchor, as `rsync` does. |

After a crash, a matching marker decides. A power cut followed by `chown` still needs the other holders or a `vouch`.

## Two details of a start

If a rebooted holder comes to count while another holder is silent, that costs one election.
A large value is checked against its hash whenever it is read.
