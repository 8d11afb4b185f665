# The fixed cost of a commit, and the bursts

**The broker gathers small steps while a quick disk is busy, a crowd of connections comes in a few at a time, and a subscriber that lags gets a wider window.**
With some smaller changes, a device's message takes 8 to 19% less CPU, and the bursts meet their targets. The targets for CPU, latency and one Body's memory are still missed.

## The problem

After [the first tuning](device-path.md), a message took 33 to 37% of RabbitMQ's CPU, against a target of 25%. At 100 a second, a message between two followers cost this:

| | Counted | Least |
|---|---|---|
| Commits; syncs | 1; 2 | 1; 2 |
| Context switches, with those of heartbeats | 15 | 9 |
| System calls | 83, of which 24 set a timer | about 27 |
| Writes of the log that woke a kernel thread | 0.56 | 0 |

So the protocol had little left to give up. Acknowledgements and news of commits already rode with the next entry, and the third holder already got batches.
The profile is flat: 38% is the kernel, and the rest is code that runs cold. Three components take about 36 µs for a lone message, and 9 when busy.
Hosts that shared one program file, and so its lines in the cache, took 7 to 9% less than those with a copy.

## What each change gains by itself

The VM's load average was 40 to 460, on 32 cores. Old and new builds ran at once on the same six cores with the same seed, or else in turn. Even so, equal builds differed by about 5%,
so a smaller gain is given as a count or as a share of the profile before it. No highest rate could be measured.

| Change | Gain |
|---|---|
| Goroutines that run jobs apart stay for the next (`d1567cef`) | Growing their stacks was 1.3% at 25,000 a second. Not seen in the total. |
| No read follows one that drained its socket (`1c5ec180`) | Half of all reads. Not seen in the total. |
| A page that comes and goes between checkpoints leaves no deletion (`8d28c3c2`) | 5% at 5,000 a second, and nothing that showed at lower rates |
| No reflection or formatting for a message (`60b74173`) | They were 2.5% at 20,000 a second. Not timed. |
| A new segment's zeros leave the kernel's cache (`6f2f0775`) | Of about 590 writes, 169 woke a kernel thread, and now none does. 2 to 3% at 1,000 to 5,000 a second, and 10% in overload. Only a young store had that cost. |
| Small steps gather while the leader writes (`974c2eca`) | 14%, 12% and 8% at 1,000, 2,500 and 5,000 a second, in its trial. p50 changed by +5, −9 and +9%. |
| The loop's guard stays set across a short wait (`f19cbbbd`) | Timers are set 14 times for a message, not 24 |
| [Foretelling](foretelling.md) (`9f914a34`) | A round trip, and no CPU |

Together, with other changes of that hour, they saved 8% at 100 a second, 19% at 1,000 and 12% at 5,000, as medians of four pairs.
On six loads drawn at random (175 to 5,398 a second, 108 to 2,778 bytes, 57 to 830 devices), they saved 4 to 22%. p50 was from 17% better to 10% worse, and p99 from 12% better to 6% worse.

**Gathering** [had failed before](device-path.md#what-failed), when the broker waited for the whole commit. Now it waits only for the leader's own write, behind which its entry would have queued anyway.
With syncs of 4 ms it saved up to 31% of the CPU, but raised p99 by over a fifth, so it is off wherever a commit takes more than 1.5 ms at best.

**The window.** One of the random loads overloaded both builds, at only 15 MB a second. Its subscriber got 128 KiB for each commit. Four subscribers of a listener may now have 1 MiB, once they are seen to read and still lag (`c508667c`).
At 9,000 messages of 2,778 bytes a second, p50 fell from 1,294 and 1,589 ms to 21 and 23.

## Bursts

Each host had one core. Cells are the other devices' p99 in ms, as medians of two or three runs in turn.

| Change | Burst | Without | With | |
|---|---|---|---|---|
| Changed keys are kept in order once the broker pages them (`79a0ee51`) | 8,000 connections | 1,024 | 885 | They took 1.5 s, not 2.0 |
| Room in the table of descriptors, in the load | 1,000 | 150 | 75 | The benchmark had stalled its own devices. These two sets were minutes apart. |
| The same in the host | 1,000 | 75 | 66 | |
| A door lets in 16 at a time (`817e7b56`) | 1,000 | 66 | 57 | The crowd takes 0.21 s, not 0.17 |
| Those two together | 8,000 | 758 | 297 | 1.8 s, not 1.4 |
| Buffers are reused (`e5ef27c3`) | 2 MB | 102 | 98 | 13% less time |
| A delivered payload is freed at once (`5725d308`) | 2 MB | 98 | 87 | 10% less time |
| A host of 128 MiB limits Go to 80, not 96 (`4c578d9e`) | 2 MB | 87 | 72 | The peak is 118 MiB, not 134. Before the row above, this limit gave 124 ms. |

Go's limit does not count the pages of the program's file, so a burst always took a host to that limit and 38 MiB.
One flood, of some forty, took 10 s where the others took under 1. It did not come again, and its cause is unknown.

## What failed

Only the first was committed; the others were a variable or a flag.

| Design | Result |
|---|---|
| The broker steps at once, and the entry stays open while the leader writes (`bf8516a7`) | It saved 6 to 7%, half of what gathering does |
| The loop waits 3 or 25 ms outside Go's poller | 2 to 10% more CPU, and up to half as many switches again. [A later form](wake-ups.md) gained. |
| A build that is guided by a profile | From 0 to 4% more CPU |
| Two of Go's processors on one core | It halved p99 in floods, but took at least 14% more CPU under a steady load |
| A crowd's waves 3 ms apart, not 2 | Under 5% of the CPU at 5,000 a second, for a longer wait |
| The collector heeds a rate of allocation only after two seconds | About 3 MiB off a host's peak, and 5% more CPU in a short run |

## What is left

**One Body on two cores** has the same flat profile, and its CPU did not change beyond the noise. Its p99 cannot reach 2.5 ms while waves are 2 ms apart, and closer waves cost [more CPU](rounds.md#the-tail).

**Its leader has 52 to 54 MiB,** of which 32 are pages of the program's file and about 5 are live heap. Loading a program takes a host to between 53 and 61 for a moment.
Unmapping the file's pages after the start would lower the figure, and free nothing, since the kernel can already take them back. That was not done.
