# The farewell

**The decision.** One of three holders whose machine shuts down leaves Raft, syncs the name of a *keeper*, and sends that holder its last mark. The keeper holds the mark in memory.
The first later boot that it meets is cleared by its answer alone, if that disk reaches the mark. The code is `internal/core/restart/farewell.go`, and [the rules for disks](disk-rules.md) explain roll calls and marks.

## The problem

A Pi that rebooted for an update while the laptop slept stopped the Body until morning, or until the end of a holiday. [The yearly model](sleepers.md#the-yearly-model) makes that most of the time
for which a home with two machines is down. [An earlier keeper](bugs/keeper-outlives-vouch.md) had been built and taken out again, after a truthful `vouch` and forty restarts each let an image in.

## Why it is safe

After its farewell a holder promises nothing more, so a disk that reaches the mark lacks nothing, unless another start from it has taken part. None has: every start counts as rebooted, and a roll call among three
needs the keeper, which would then have met it. The rules close the other ways to be cleared. `internal/lab/model/night.go` loses a value, or lets a term be won twice, with any one of them off.

| Rule | Without it |
|---|---|
| `LeaveRaft` | The original saves a value with the third after its farewell. |
| `AlwaysDoubt`: even a restart of the process counts as a reboot | The same, after a shutdown that was called off. |
| `OneKeeper` | The original and an image each find one. |
| `OneHeir`: the first boot spends the farewell | The original is cleared and goes on, and then the image is. |
| `ReachMark` | An image from before the farewell is cleared. The chain must *list* the boot, since `Covers` gives credit for boots that it has forgotten. |
| `GuardVouch` | The owner vouches for the original while the keeper is cut off, and the keeper later clears the image. |
| `InMemory` | The same, though the keeper was switched off. This is what lets the owner go on without a dead keeper. |
| `OnlyThree`, `ForgetOnChange` | Among five, or after a swap, the original can be cleared without the keeper. |

The search puts farewells, the [second round](new-term.md) and changes of holders in one world, since a [sleeper flag](sleepers.md) does nothing but change holders. Each answer is a step, also in the original's honest reboots.
No peer can refute the double, which stands for the forty restarts. With every rule, no state is bad (`go test ./internal/lab/model -run Night -deep -v`, which needs up to 15 GiB):

| World | Image | Clone |
|---|---|---|
| Three holders, one farewell | 30,492 | 83,858 |
| Two farewells, two elections | 1,635,483 | 6,234,954 |
| A swap | 624,090 | 4,336,322 |
| A swap, two elections | 6,568,909 | |
| Three become five | 32,857,245 | |
| Five become three | 13,363,071 | |

An election and a change of holders are one step each, and only one disk is in doubt. The simulator has the rest: `nights` and `nights-of-three` mix shutdowns, sleeps, images and clones into chaos,
and four stories aim at the rules. Of 60 seeds, they catch a farewell that is used again in 29 (it takes the forty restarts), and a restart that skips the keeper and a vouch past it in all (`TestMutants`).

## Options

| Option | Verdict |
|---|---|
| A farewell at every clean stop | It would need no announcement. But a restart of the process would then wait for the keeper, and today waits for nobody. So the machine must say that it shuts down: through logind, by `SIGUSR2`, or by `Host.ShutDown`. We [later took this option](bugs/reboot-at-night.md) for the time when the third is away. |
| Say it at logind's announcement | The host runs on until its signal, and a shutdown can be called off. The announcement only sets a flag, and the farewell is the last act of `Close`. |
| Only while the third is away | **Also while it is awake, if it is a sleeper.** The keeper's answer is needed anyway, so this costs only the `--off` of a vouch, and covers a lid that closes during the reboot. |
| A vote guard from the keeper's log | Not needed: the heir's own disk has all that it promised. It would make the heir wait if the keeper were lost just after answering. |
| Bind the two to each other while the third sleeps | It would cover power cuts too. But one crash would then stop a running majority until the owner stepped in, and freeing the survivor reopens the loss. Not built. |

## What the search added

**A rebooted holder could vote in a term that its original had won.** The original wins a term and reaches only a standby. Its image joins in that term, with no vote on record, and helps a rival that had stood in the same term.
The standby then has another entry under the same term and index. Neither earlier world had standbys. The holder now enters the highest term of its answers as if it had stood in it (`SitOut`). This was only ever seen in the model.

**A change of holders must be ended by one of the new holders.** The first version of the model let an outgoing leader do it, and lost a value: that leader counted a forgotten acknowledgement, and the new holders' roll call did not need to ask it.
The product already had this rule, for Raft's sake. It now also bears on images.

## Wrong guesses

**That two leaders in one term are always bad.** The original may have won one and reached nobody, and every peer that has answered the double refuses it. The search now asks for two peers, or for two entries that Raft would take for one.

**That any change of configuration may as well end a farewell.** Beside a holder with a full disk, standbys are added and dropped just as the lead is handed over, and 5 of 400 seeds of `reboot-while-asleep` waited for the third.
Only a change of voters counts now. Two earlier guesses at those seeds were wrong, but each was a needless refusal too, and is gone: a keeper that had heard of an earlier boot at second hand, and a log's unapplied tail after a start, which was taken for a change unread.

## Checks that were replaced

**Service after a power cut, with the third holder off.** An earlier check on real hosts required it with nobody's word. That was wrong: two holders cannot tell a power cut from an old image, and going on [loses a saved value](bugs/one-old-image.md).
Its replacement requires service after clean reboots (`TestACleanRebootAtNightWaitsForNobody`). After a power cut it requires a wait that names the third, and then every value once that one returns
(`TestALossOrAPowerCutAtNightWaitsForTheLaptop`) or the owner vouches (`TestARebootWaitsForAHolderThatMayKnowBetter`). For a power cut this asks for less service than before,
so the old demand stays as an expected failure, `TestAMajorityServesAfterAPowerCutWithoutTheThird`.

**A clean reboot** used to be a plain stop, which a host cannot tell from a restart of its process. The checks now announce the shutdown, as a machine does. `TestAHolderLearnsFromLogindThatItsMachineReboots` covers the announcement itself.

**Two laptops that sleep beside two boards** used to be ordinary processes, which nothing marks as laptops before they have been away. They now have batteries (`TestLaptopsLeaveTheSeatsAndTheWorkToHostsThatStayOn`).
Plain stops were [mended later](bugs/reboot-at-night.md). A fix for laptops without those was [tried and undone](bugs/laptops-take-the-majority.md).

## What is left

A power cut, a death, and a shutdown of both at once still wait for the sleeper. So does a lone holder's reboot for its standby. Only a third holder that stays on mends those.
