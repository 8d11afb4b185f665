# A rest between waves

**On crowded hosts a Body now rests between its waves, and the host turns away what comes too early.** At about 1.3 times capacity that took a fleet's violations from between 43 and 125 to none in most runs. At twice capacity it serves ten times as much as before, but some recoveries are still late. The figures under "The rule" have [since changed](#sooner-back-to-work).

## The problem

Every queue was bounded in bytes, so nothing was refused until the queues held about a second. Each commit then took that long, and a repair needs a dozen in a row. A holder took up to 50 s to replace, and [a second disk could go first](bugs/slow-replacement-under-overload.md).
Narrower credit cannot help: an input costs about 3.5 µs and a wave 2.6 ms, so smaller waves only make more work.

## The rule

- The gateway times each wave, and keeps a mean of how much longer than the quickest they take (`credit.Cadence`). Answers that crossed a plan are left out.
- Past 80 ms, a wave costs a rest of the excess times its weight over 16 KiB. That is a window smaller than one wave, kept by pacing. All Bodies that meet one queue get the same rate at most, and one that asks for less never rests.
- A wave that comes over 500 ms before the end of a rest is refused as `overloaded`, before any other host sees it. Senders that wait and sources try again. Repeats and large values are never refused, and light waves have an account of their own.
- The receipt names the rest. The Go client then has one wave under way, at most a second apart, and a sender with `RefuseWhenFull` leaves out its oldest values (`credit.Pacing`). The rest travels as a further number in a beat, which older clients ignore. Nothing new is stored or sent between members.
- The broker's steps pay by the same rule, and only ever wait.
- It holds only while the leader's or the gateway's host is crowded, which needs five busy Bodies. A lone home never rests.

## Runs

    bodylab fleet --seed SEED --bodies N --full N --processes 25 --tick 100ms --threads 4 --warm-up 6s --calm 6s --closing 20s --scenario churn --duration 50s --dir /dev/shm

Each fleet had four cores. *Served* is thousands of inputs a second, saved and delivered within 1 s, in the churn with a majority up.

**On a quiet VM of 32 cores,** six fleets ran at once, and the builds in turn. Semicolons separate the seeds 321, 322 and 323. Capacity is about 100 Bodies.

| Bodies | Build | Violations | Served | Not served in the calm, % | Worst replacement, s |
|---|---|---|---|---|---|
| 70 | `78350ae1` | 0; 0; 0 | 330; 330; 348 | 0; 0; 0 | 20; 3.9; 2.6 |
| | Backing off at once | 0; 0; 0 | 341; **312**; 347 | 0; **0.9**; 0 | 2.4; 3.4; 1.7 |
| 100 | `78350ae1` | 13; 8; 9 | 385; 370; 495 | 62; 0; 0 | 27; 8.4; 3.2 |
| | Backing off at once | 0; 0; 0 | 464; 372; **473** | 2.0; **2.0**; 0 | 2.8; 5.1; 2.2 |
| 130 | `78350ae1` | 70; 70; 43 | 85; 317; 509 | 95; 19; 5.6 | 45; 29; 6.6 |
| | The same again | 103; 83; 50 | 74; 250; 423 | 98; 49; 17 | 47; 37; 6.3 |
| | Backing off at once | 0; 0; 9 | 468; 388; 549 | 36; 30; 11 | 3.7; 5.2; 2.3 |
| | **Kept** | 0; 0; **3** | 493; 419; 547 | 30; 30; 22 | 3.3; 5.6; 2.3 |
| 200 | `78350ae1` | 523; 375; 212 | 1; 26; 65 | 100; 99; 98 | 56; 51; 49 |
| | The same again | 325; 446; 197 | 4; 28; 56 | 100; 99; 98 | 51; 51; 44 |
| | Backing off at once | 26; 119; 31 | 291; 279; 483 | 92; 94; 63 | 22; 27; 3.4 |
| | **Kept** | **26; 54; 40** | 358; 263; 530 | 91; 95; 75 | 5.3; **27**; 3.1 |

The calm begins 6 s after the load, which is too soon for a fleet at twice its capacity to have settled.

**On a VM that others were loading,** whose speed varied by a third, capacity was about 115 Bodies. The seed is 301 unless it is named, and these are all the runs.

| Build | Bodies | Violations | Served |
|---|---|---|---|
| `78350ae1` | 80; 110; 145; 220; 115 (305) | 0; 0; 125; 388; 0 | 387; 509; 375; 33; 555 |
| An earlier prototype, in the Go client alone | 220 | 13 | 402 |
| A rest past 75 ms, which the client forgets at the next timely receipt | 145; 220 | 0; 118 | 492; 385 |
| The same in a calm of 24 s | 145; 220 | 0; 0 | 628; 563 |
| With waves that pass whole; and whole in the client under any hold | 220 | 130; 242 | 320; 187 |
| With waves at most 1 s apart; past 40 ms; that under a profiler | 220 | 183; 93; 134 | 241; 331; 269 |
| The client eases off wave by wave, and the rest grows with the square of the queue past 50 ms; nearly linear | 220 | 0; 4 | 415; 367 |
| The kept figures, with damped hunger | 115 (305) | 0 | 552 |
| Backing off at once | 145 (301, 306, 307, 308) | 0; 0; 0; 0 | 482; 644; 615; 584 |
| | 220 (301, 306, 307) | 0; 20; 34 | 568; 436; 625 |
| **Kept** | 110; 145; 220 | 0; 0; **53** | 503; 619; 449 |

A replacement that the schedule leaves without a majority waits for one, and is no violation. Such waits took up to 40 s in these runs.

**Beside a starved machine** (`scripts/starved-machine`, 185 Bodies on eight cores):

| Build | Seeds | Violations | Served |
|---|---|---|---|
| `78350ae1` | 302; 303 | 80; 15 | 746; 741 |
| The square, with damped hunger | 302; 303; 304 | 16; 0; 0 | 769; 839; 816 |
| **Kept** | 302; 303 | **9; 1** | 828; 827 |

Those ten were recoveries of 5.3 to 8.7 s, and eight followed the return of all hosts at the end of the churn.

**The figures** were chosen on the quiet VM, with eight fleets at once. Each cell is violations and served, without and with damped hunger. With 220 Bodies the fleets together needed more memory than the VM had, by our estimate, so that column says little.

| Free queue, ms; excess at which the square doubles the rest, ms; what a wave keeps of the period; longest step | 120 Bodies (313) | 150 (312) | 220 (311) |
|---|---|---|---|
| 50; 100; 0.75; 2 | 0, 489; 0, 519 | 2, 379; 129, 185 | 1,432, 3; 374, 19 |
| 50; 1,000; 0.75; 2 | 0, 502; 0, 492 | 1, 417; 3, 428 | 713, 0; 268, 16 |
| 80; 200; 0.75; 2 | 0, 516; 0, 483 | 3, 396; 3, 453 | 709, 8; 296, 27 |
| 80; 1,000; 0.75; 1.5 (kept, without the square) | 0, 515; 0, 514 | 4, 446; 2, 354 | 1,312, 10; 129, 74 |
| 50; 100; 0.75; 1.4 | 0, 504; 0, 487 | 13, 404; 1, 439 | 1,946, 1; 355, 28 |
| 110; 100; 0.75; 2 | 0, 478; 0, 489 | 4, 427; 27, 400 | 748, 7; 521, 6 |
| 75; 1,000; 0.88; 1.5 | 0, 490; 0, 477 | 23, 416; 2, 410 | 1,124, 5; 238, 58 |
| 75; 200; 0.6; 2 | 0, 506; 0, 491 | 12, 383; 5, 439 | 675, 0; 660, 5 |

They differ by little more than the noise, so the simplest was kept.

## What lost

- **A client without memory** ("Try a rest in proportion to the queue, which a client forgets at once"). We expected the host's mean to be enough. But one timely receipt, or a new gateway after an election, let the client send its whole backlog in fragments, just when the repair needed the time.
- **The square** ("Try a steeper rest, which a client eases off wave by wave"). All clients met a burst together, fell to a tenth, and left the cores idle.
- **Backing off at once** ("Let a client back off at once from a repair's queue"). It had no fewer violations on the quiet VM, and served less in four pairs of six.
- **Damped hunger** ("Try announcing middling hunger only once it has lasted"). It showed no gain with 120 or 150 Bodies, and at 150 every calm was worse. It did better with 220, but ran second there, on a VM whose first round was far slower in both comparisons.
- **Holding early waves in the gateway** was not built. They would have to keep their order with commands, and a refusal needs no queue.

## Fewer heartbeats showed no gain

While any entry is unanswered, a leader sends every follower ten of Raft's heartbeats a second. Each also ends the batch that is held for that follower. We expected to save 7% of the work in overload.
"Have a crowded leader send heartbeats only to a silent follower" spared each follower that had all entries, or had saved more within a second. The commit "Send heartbeats to every follower again" undid it.

Each pair ran at once, on four cores each, on a VM that others were loading. Each cell has the build without the change, and then with it. *Second* is the build that had the second four cores.

| Bodies (seed) | Violations | Served | Worst replacement, s | Second |
|---|---|---|---|---|
| 175 (406) | 45; 9 | 476; **472** | 8.7; 8.7 | With |
| 175 (407), both with counters | 1; **2** | 665; **565** | 7.3; **9.4** | Without |
| 175 (410) | 4; 0 | 517; 583 | 6.8; 3.7 | With |
| 220 (402) | 0; 0 | 669; 720 | 6.4; 5.8 | With |
| 220 (403) | 0; **5** | 603; **553** | 4.4; **18** | Without |
| 250 (409) | 24; **76** | 478; **357** | 8.2; **43** | Without |
| 270 (404) | 158; 68 | 132; 469 | 47; 45 | With |
| 270 (405) | 141; 93 | 341; 378 | 7.8; 7.3 | Without |
| 270 (408) | 531; 443 | 29; 71 | 50; 49 | With |

Two runs without the change came first, with seed 401. With 145 Bodies there was no violation, 606 were served, and the worst replacement took 2.4 s. With 220 those figures were 9, 476 and 9.4 s. We took capacity to be about 130 Bodies, but it varied widely.

- The change served more in five pairs of nine, and the second four cores did in seven. It did better in all three pairs with 270 Bodies, which tempted us, and then much worse with 250.
- **The rests had already removed most of the cause.** With seed 407 the whole run had 48,000 heartbeats, or about 700 for each second of load, and 29,000 with the change. Before the rests, heartbeats and their answers were 2,600 a second.
- **The rests moved the cliff, and did not remove it.** With 270 Bodies and seed 408 both builds served almost nothing, and some Bodies had not become whole 20 s after the load. All violations in these runs were of that kind or late recoveries.

We also read the code for opening first the members that complete a majority. A restarted host already [replays first for a Body whose client waits](catch-up.md#a-host-that-restarts-with-sixty-busy-bodies), and a member that commits or the plan wait for already has its turns first. We did not measure what a stricter order would add.

## Costs, and what is left

- Below capacity a crowded host now refuses some inputs after a fault that it used to save late or in time: with 70 Bodies and seed 322, 10.8% were not served against 5.6%.
- At twice capacity, nearly all the late recoveries that we read follow the end of a split or the return of all hosts. Catching up then fills the cores however little load is admitted.
- The connections of one Body share one account, so a client that ignores its rests can crowd out a heavy one that heeds them. A Body whose clients use several members gets a share at each.
- A client that marks new batches as repeats is bounded only by credit.
- Not built: opening first the members that complete a majority, and a join that names whom it replaces. No hold, hunger level or class was removed, since the rule is switched on by the same signs of a crowd, and no removal was measured.

## Sooner back to work

Counters for each second showed three faults in the rule above. The first was [that the fullest hosts never applied it](bugs/fullest-host-is-not-crowded.md), which was the cliff.
The second was at 0.9 times capacity. After a burst of 2 s, 480,000 values were refused over the next 5 s, while a third of the cores idled and waves took 30 ms. The third was that waves of 2 KiB earned no rest in a queue of a second.

These changes are all in `e7d1eeeb`. We chose them on a model of one queue with bursts, since single runs differ by more than each gains. Its score is the share served, as a mean over loads of 0.6 to 2 times capacity. The earlier rule scored 0.805.

| Change | Score with that alone |
|---|---|
| A wave that would be alone under way may come 1 s before the end of a rest, so a client that heeds rests is seldom turned away. So may the first after a plan. | 0.826 |
| After an answer within 80 ms, a client that leaves values out cuts its period to a third. The score is for a half. | 0.818 |
| Under a hold, the next wave waits for a receipt, for up to 2 s. The score is for 1 s. | 0.838 |
| Each wave above a trickle is charged 32 KiB more, and a share is 20 KiB. The model has no small waves. | 0.809 |
| The mean is over 800 ms, in place of 1,200. | 0.014 more, beside the others |
| A client that rests backs off if its own wave took 300 ms too long. The model has no such queue. | No change |
| A very late wave lengthens the period in proportion. A first rest only spaces the waves. | No change, and less time above 500 ms |

Together they score 0.92. On hosts, the first four took the unserved inputs of one seed at 0.9 times capacity from 7.4% to 4.7%, where `78350ae1` had 4.5%. A later draft had 7.4% again on that seed.
The model rejected never refusing a wave that is alone (0.875 against 0.908), a client that waits until it would be admitted (0.887), and larger shares. Taking the lesser of the mean and the last answer gained nothing beside the shorter mean.

**The runs** used the command above on three cores of a VM that others were loading, whose speed varied by a third or more. `78350ae1` serves about 85 Bodies there. These are all of them, in order within each row. Builds from `c3` on also have other work on cost and returns, so they do not show these changes alone.
*Nice* marks runs whose hosts had a niceness of 10, [so that the lab had time](replacement.md#where-the-time-goes).

| Build | Bodies (seed) | Violations | Served | Not served in the churn, % | Worst replacement, s |
|---|---|---|---|---|---|
| `78350ae1` | 60 (526); 75 (505); 75 (508) | 0; 0; 2 | 288; 337; 351 | 0.2; 4.5; 0.4 | 2.6; 3.1; 1.8 |
| | 85 (523); 90 (503); 110 (521); 165 (508) | 11; 44; 25; 110 | 319; 243; 341; 55 | 22; 39; 30; 93 | 8.7; 22; 9.4; 19 |
| `4e02b0f3` | 75 (505); 90 (503); 150 (504) | 0; 0; 0 | 326; 332; 495 | 7.4; 17; 34 | 2.1; 11; 3.5 |
| | 165 (508); 180 (502) | 2; 31 | 422; 263 | 46; 70 | 3.7; 19 |
| | 200; 230 (501), on four cores | 51; 61 | 408; 418 | 48; 54 | 14; 14 |
| `c1`: a draft of the first five changes | 75 (505); 180 (502); 180 (506), nice | 0; 49; **1,376** | 336; 132; 27 | 4.7; 85; 97 | 1.9; 44; 60 |
| `c2`: with the client's own delay | 180 (502) | 9 | 230 | 73 | 6.9 |
| `c3`: with the crowd's sign mended | 120 (507); 180 (502); 180 (506), nice, twice | 0; 37; 109; 74 | 491; 229; 213; 265 | 17; 74; 73; 67 | 5.8; 18; 20; 20 |
| `c4`: backing off in proportion | 75 (505); 180 (506), nice | 0; 57 | 324; 279 | 7.4; 65 | 1.7; 16 |
| `e7d1eeeb` | 75 (508); 165 (508) | 0; 3 | 351; 438 | 0.5; 44 | 0.9; 4.0 |
| `f13569d7`: sends wait for a change of holders | 170 (506), nice | 66 | 265 | 65 | 16 |
| `baeedf49`: [no lost campaigns](bugs/vote-overtakes-greeting.md) | 170 (506), nice | 16 | 333 | 56 | 15 |
| `4b360408`: a new leader serves first | 170 (506), nice | 27 | 364 | 52 | 15 |
| | 85 (523); 110 (521); 110 (524) | 0; 0; 0 | 397; 416; 396 | 2.5; 15; 17 | 2.8; 3.6; 21 |
| | 170 (522); 170 (525) | **7**; 0 | 318; 495 | 58; 39 | 4.6; 4.9 |
| `c6be5bfc` | 60 (526) | 0 | 287 | 0.6 | 4.5 |

Seed 506 has a replacement and a restart within a split, and a loss as it ends. The 21 s were one Body's wait for a majority. The last change showed no gain in its one run; we keep it since a second election was in 5 to 10 of the late recoveries of each of three earlier runs.

**What is still late** at twice capacity follows a return. A restarted host greets for a Body that lacks a majority only 3 to 4 s after it is up. After a split, each hop takes about a second for 5 s, though the load is down to a tenth. A profile of a split's start had no large part.

**No hold was removed.** Each pair ran at once on the same four cores, through a calm. Cells are µs for a served input, with the hold and without.

| Hold | 70 Bodies each | 90 each |
|---|---|---|
| Clients gather values for up to 300 ms | 5.3; **6.2** | |
| A crowded leader waits 200 ms for steps | 6.0; 5.8 | 5.1; **5.6** |
| A crowded window is wider | 5.8; 5.9 | 5.1; 5.0 |

The last looks needless in a calm. But on two cores each, with 90 Bodies, the fleet without it served 107,000 a second against 258,000, and no churn was run without it. Two other such pairs were too noisy to read. The scheduler's classes and the levels of hunger were not tried.
