# The Bodies that ended the whole fleet's run owing values

**The question, written before the runs on six machines.** Five cores did not show the false stalls of the whole fleet, where each process had over twice the load.
With 120 Bodies and 10 processes on each of six machines, one of which is starved, is `3b4e5495` better than today's build, and does any Body still end owing values?

**No value was seen to be lost within the promises.** [The run of 12,000](where-the-time-goes.md#what-was-missing-at-the-end) had three other troubles: Bodies that lost a second disk before they had replaced the first, a leader that kept resigning, and a lab whose owners could not vouch.
The last two are fixed. **Under overload a replacement still takes longer than the lab's 10 s,** and one Body of 720 lost two disks in the last run below.

## What became of the 58

The schedule follows from the seed, so each Body's faults could be laid beside the plans and elections in its hosts' logs. A script sorted them by the holders of their last plans, and about 30 were read by hand.

| Fate | Among the 58 that the reports name | In all |
|---|---|---|
| Most holders' disks were gone, so the Body needed `recover` | 24 | 51 |
| It waited after a reboot for a holder that had been replaced, and nobody vouched | 11 | 18, and 4 of the 51 |
| Its leader kept resigning | 5 | 8, and 19 of the 51 |
| It still made plans in the last 30 s, and was probably late | 18 | Not known |

The nine outputs of [the run of 768](fleet-disk.md#through-a-storm-and-churn) remain untraced, since its logs were not kept. [A later collapse](replacement.md#outputs-that-still-lacked-values) gave the same sign.

**Nobody vouched.** The lab's owners vouched with a token. A host refuses that while a removal is in a log and not saved, since it may end the token, and says to run the command on the host.
A replacement is such a removal, and the lab gave up before the refusal came. Real hosts showed that refusal, and took the host's own key. That those Bodies had such a removal is inferred, since their logs do not say. The lab now vouches on the host.

**The leader kept resigning.** 2,988 times a leader resigned with no fault and no broken link, and was elected again. Its next plan came 7 s later at the median, and 32 s at p90.
In 58% of those, another member's host had called its own disk stalled within 5 s, against 20% at another moment. [That was a bug](bugs/leader-leaves-a-stalling-holder.md), and could last for ever.

The report now has an account of each Body that ends owing values or without a majority: its holders, the disks that it lost and when, whether they were made good, and what it says that it waits for.

## Where a replacement's time goes

These are mean seconds for the holders whose replacement ended in the run of 12,000, from the new host's start until the old one had no vote.

| Replacements | The schedule left no majority | Waiting after a reboot | No working leader | Inviting, joining and copying | Changing the holders |
|---|---|---|---|---|---|
| 6,965 within 10 s | 0.1 | 0 | 0.2 | 4.3 | 0.9 |
| 4,382 longer ones | 9.8 | 1.0 | 7.4 | 10.9 | 1.8 |
| 938 of those, over 40 s | 27.2 | 2.6 | 22.2 | 16.9 | 2.1 |

A replacement is about a dozen commits in a row, so it is as slow as the Body's slowest needed holder. Its copy is small.

| Change | Why | Gain |
|---|---|---|
| The leader stays beside a stalled disk that every majority needs | See above | In the simulator, from never to 32 to 83 s |
| A large group of appends leaves the loop once | Each of its five or more blocking steps waited for a pass of the loop. On a starved host, one write took 2.4 s, of which 0.6 s was work, and so counted as a stall. | Not measured by itself |
| An invite or a join waits only for its own Body's view to be stored | It waited for every Body's, one after another, and a replaced host changes all its Bodies' views | A join's p50 and p90 fell from 1.0 and 2.1 s to 0.7 and 1.5, in one pair of runs, which is within their noise |
| A successor's copy goes ahead of ordinary work (`2f3b8b7d`, reverted) | It shares the lowest class with all that catch up | None: 0.6 and 2.3 s against 0.4 and 1.4, in one pair |

## Was it a regression?

**None showed that is larger than the machines' noise, which is large enough to hide one.** Each run had 720 Bodies on six VMs of 8 cores, and eight busy loops on one of those. They are in the order in which they ran.

    --bodies 720 --full 720 --processes 60 --tick 100ms --threads 4 --warm-up 10s --calm 8s --scenario churn --duration 100s --closing 40s

| Seed | Build | Other VMs took, %: mean; most | Violations | Not served, %: calm; churn | Replacing: p50; p90, s | Inputs unknown |
|---|---|---|---|---|---|---|
| 21 | `0a32af5c`, with the first two changes | 8; 11 | 73 | 24; 8.6 | 3.0; 13 | 0 |
| 21 | `2a556465`, with none | 7; 13 | 500 | 21; 14 | 3.0; 15 | 0 |
| 21 | `3b4e5495` | 6; 11 | 46 | 1.2; 7.0 | 2.0; 10 | 0 |
| 21 | `4cc9cf29`, with all three | 6; 14 | 41 | 12; 8.6 | 2.6; 11 | 0 |
| 21 | That, with the fourth | 10; 26 | 186 | 10; 19 | 3.4; 15 | 0 |
| 22 | `3b4e5495` | 14; 25 | 686 | 8.9; 36 | 11; 35 | 1,100 |
| 22 | `6779c8f0`, with a draft of moving work off starved hosts | 13; 23 | 347 | 42; 28 | 8.7; 25 | 0 |
| 23 | `3b4e5495` | 10; 21 | 235 | 39; 21 | 5.6; 17 | 7,342 |
| 23 | `6779c8f0`, with that draft | 15; 43 | **1,030** | 25; 28 | 8.0; 28 | 1,130 |

A second run of `2a556465` did not form in time. Each build ran its own lab, and today's excuses fewer late recoveries.
Only the last run lacked saved values, all of one Body. It lost a disk, stood still for 20 s when another holder rebooted, and lost a second disk 7 s after the vouch. The runs took 29 core-hours.

Three things lean against today's build.

- Its hosts took 20.4 to 21.8 cores in the calm, and the release's 19.4 to 20.0.
- Since `bd9a5d63`, a leader's slow writes are forgiven four times as fast. The release took a starved leader for one with a slow disk, and so moved the lead by accident. With seed 21 it began that 3 s after the busy loops, and today's build after 5 to 13 s.
- On five crowded cores, with 100 Bodies and `--slow 1`, the release left 18, 2.3 and 7.8% of the churn's inputs unserved, and `0a32af5c` 23, 3.4 and 14%. They had 28, 0 and 3 violations against 33, 1 and 14. The release ran first in each pair.

Three runs of 240 Bodies on five cores, with `--slow 2` and ten busy loops, went through a storm and churn with up to 72% unserved in the churn. Every Body was whole and had delivered everything within 13 s of the load's end. So had the build without the changes, in one run.

## What is left

- A leader resigns if a holder is lost while a commit takes over a second, since it suspects its own links. Under overload that adds an election to many losses.
- Inviting and joining go through whichever member the client names, and wait until that one has caught up, even if it is starved.

**Wrong guesses.** We expected the copy's low priority to be the delay, and overload on five cores to show the false stalls. Probably each process there writes too little.
