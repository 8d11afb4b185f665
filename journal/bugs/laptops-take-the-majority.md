# Two laptops took the majority with them on their first night

**Found by** an independent tester (a model), on households. A review of the tests (by a model) then saw that [sleeper flags](../sleepers.md) had mended it only for laptops whose batteries the host can see.

**How it showed.** A server and two laptops held, beside two boards without `storage`. The laptops stopped 30 s apart, and three running members of five served nothing.

**Cause.** A board was asked only after five minutes, so that a nap would not cost a copy of the state. That price was assumed for every Body, though a small one is copied in a moment.

That left laptops whose batteries the host cannot see, until their first long absence marked them as sleepers.

**What failed.** In `2d9c3364`, a member stood in after 10 s and a second for each MiB stored. That mended this case, but an independent tester (a model), on the fixes to disks and holders, found three that it brought in.

- One of three servers lost power 15 s before the rest. A TV had its seat by then, so when all three servers were back, they waited for the TV.
- A minute's absence was enough for [a copy of a wrong leader to outvote sound holders](stand-in-outvotes-sound-holders.md).
- One laptop stood in for another within 20 s.

**Why it was undone.** The last of these needs only another order among candidates, but the first is the fix itself, since an unmarked laptop that stops looks just like a server that loses power.
So one of the two waits had to stay. We have no figures from homes, and judged by the triggers. This one needs two unrecognised laptops as holders, and comes once, on their first night.
The other can come at every power cut in a home where only some hosts have a battery that lasts a minute or two. The quick stand-in also wrote a copy to a board at each reboot of a holder, and made a wrong answer likelier, whereas this bug is only a wait.

| Option | Why it lost |
|---|---|
| 10 s for every Body | It has the same faults, and each reboot of a server would write gigabytes to a board's card. |
| A stopping holder waits until a board has its seat | It covers only clean stops, and a lid does not wait for a copy. |

No delay can serve both cases, since a stand-in that may save with one holder must be [waited for after a power cut](one-old-image.md).

**Fix.** The fact is recorded. At a terminal, `init` and `join` ask whether a host that shows no battery sleeps, and `--sleeps` gives the answer ahead. The host's folder keeps it, and it then counts exactly as a battery does.
So nothing new is sent, and the fix needs no version. `--sleeps=false` also overrules a battery, for an old laptop that serves.

| Option | Why it lost |
|---|---|
| Refuse a join that has no answer | Every script that sets up a board would break. |
| Take a host without an answer for a sleeper | Scripts would then be asked for one holder or three, and a server would rank below boards for three days. |
| Wait at the question for ever | A script that is started from a terminal would hang. It goes on after 30 s, and is not asked with `--json` or as a background job. |

**What stays.** A host that shows no battery, announces no sleep and was given no answer looks like a server until its first absence. A running host is not asked, and takes `run --sleeps`.

**Tests.** `TestLaptopsWithoutAVisibleBatteryLeaveTheMajorityAtHome` and `TestAHostIsAskedOnceWhetherItSleeps` fail when the answer is dropped. `TestBoardsStandInForLaptopsThatNothingMarksAsSleepers`, whose laptops give no answer, is still marked to fail.
The story `hand-back` requires that nobody stands in before the five minutes.
