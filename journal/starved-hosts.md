# Leaving a starved host on a full fleet

**Decision.** From version 6, a host with five or more busy Bodies adds its own wait for a core to the [level](placement.md#a-slow-host) that its members announce, one step for each doubling.
The lead and the work leave for any member that is two steps better, where they used to need one that was prompt. They leave four times as soon if the host's work takes over eight times its processor time.
In the lab, Bodies leave in about 7 s in place of 20 or never. **One machine that is overloaded as a whole now does worse,** and no gain has been shown on real machines.

## What the whole fleet's logs showed

We had read [that run's](where-the-time-goes.md) 728 plans after an election as trouble, and concluded that the mechanism for slow hosts had not fired. **That was a wrong guess: those elections were the mechanism.**

| Machines | Taken by other VMs, % | Leaders as the load began | As the calm began | As it ended | Leaders that resigned; their median lag |
|---|---|---|---|---|---|
| The best 50 | 4 | 6,333 | 7,977 | 8,153 | 1,014; about 24 ms |
| The next 25 | 14 | 2,967 | 2,768 | 2,727 | 1,221; 29 |
| The next 15 | 26 | 1,727 | 1,043 | 909 | 1,167; 32 |
| The worst 10 | 48 | 973 | 212 | 211 | 858; 39 |

So the lead did leave, but a fifth of the worst machines' share was still there after 54 s. Good and bad machines were both *slow*, the worst level, and nothing moved unless another holder was under 8 ms.
Components needed a leader under 8 ms, and leaders are the busy ones. The logs do not have each host's level, so that much is inferred.

## The scenario

    bodylab fleet --bodies 110 --full 110 --processes 10 --tick 100ms --threads 4 --warm-up 4s --calm 4s --closing 12s --scenario starve --dir /dev/shm    # on four cores

A tenth of the processes are stopped for nine tenths of the time, for 30 s. Each second, every Body that has such a member is asked whether that one leads it or runs its components.
One that could do without it must have left within 10 s. The others have their only sensor or display there.

It showed three causes. With 90 Bodies, all left, but only after 13 to 26 s. With 110, most were still there at the end, and waited twice as often for a leader as for components.
And the starved host stopped counting as shared, since its Bodies got too few turns to look busy. That ended its clients' [long waves](returns.md#longer-waves) just when it needed them.

## What was tried

These are single runs with seed 2 and 110 Bodies, on four cores of a VM that others kept very busy. *Unserved* is for the last 20 s: first the Bodies that could leave, then the others.

| Build | Leaving: p50; worst, s | Late Bodies | Unserved, % | Plans of Bodies with no starved member |
|---|---|---|---|---|
| Before (`523359bf`) | 26; never | About 50 | 68; 96 | 0 |
| One more level, for a host that waits longer than it runs, and which stays shared (`ee0f37f8`) | 4.3; never | 8 | 7.6; 37 | 13 |
| A level for each doubling, and haste at three steps (`371dcc12`) | 5.8; 13 | 2 | 1.1; 14 | 11 |
| Haste only from eight times (`2da0a191`) | 8.3; 18 | 19 | 6.1; 17 | 0 |
| **Such a host does not wait for its members' alarms** (`304591bd`) | 8.7; 13 | 12 | 6.2; 28 | 0 |

Staying shared was not measured by itself. One level was too few, since on a full machine every busy host waits for longer than it runs.
The third row is the best here, but it hurried Bodies between the hosts of one overloaded machine. In three turns on a quiet VM, untouched Bodies made 8, 12 and 0 plans in a storm, against 0, 1 and 0. In an overload they made 2, 15 and 13, against none.
In the two undisturbed turns, that overload left 13 and 11% unserved, against 0.5 and 0.
A first draft raised the level only of a member that was already slow. In 1 of 20 simulated seeds, the lead then went to a host as starved as its own, whose mean had dipped.

## Before and after

The builds took three turns on a 32-vCPU AMD EPYC VM that ran nothing else, with up to eight fleets side by side on four cores each. *Before* is `6779c8f0`, and *after* adds the four commits above. Semicolons separate turns.
The first turn before was disturbed by the VM's host. A dash is a figure that was cut from the output.

| `starve` | Late Bodies | Slowest leaving, s | Unserved, %: could leave | Could not |
|---|---|---|---|---|
| 60 Bodies, seed 12: before | 6; 4; 5 | 21; 24; 23 | 2.2; 1.0; 0.1 | 16; 6.9; 0.3 |
| After | 0; 0; 0 | 8.6; 9.2; 7.7 | 0; 0; 0 | 0; 0; 0 |
| 90, seed 11: before | –; 10; – | never; never; 24 | 19; 3.4; 6.3 | 39; 14; 12 |
| After | 0; 0; 0 | 9.6; 9.1; 9.6 | 0; 0; 0.1 | 1.3; 1.6; 0.1 |
| 110, seed 3: before | – | – | –; 11; – | –; 55; – |
| After | **1**; 0; **1** | 10; 9.4; 13 | 0.8; 0.3; 0.1 | 11; 9.6; 9.1 |

An earlier benchmark of that last case had 30, 24 and 11% before, and 83, 56 and 50% for those that could not leave. The first 10 s are no better than before: up to 35% go unserved while the Bodies leave.

| Elsewhere | Before | After |
|---|---|---|
| Storms on 84 Bodies, two seeds: untouched Bodies' plans | 2, 14; 0, 0; 0, 3 | None |
| Their unserved in the return, % | 8.7, 4.7; 0, 0; 0, 0 | 4.5, 0.5; 1.0, 0; 0, 0 |
| Overloads of 60, two seeds: such plans | 0, 3; 7, 3; 0, 4 | 0, 2; 1, 2; 0, 0 |
| Unserved as they begin, % | 80, 78; 4.5, 33; 0.2, 31 | 0, 43; 24, 52; 0, 0.4 |
| A sleep of 20 s: healthy Bodies' unserved, % | 18; 4.1; 3.3 | **16; 12; 11** |
| Sleeps of 25 s, five seeds: the median of that | 4.2; 4.8; 5.6 | 3.3; 14 while disturbed; 6.6 |
| A storm on 300 quiet Bodies, on 12 cores: slowest, s | 2.4; 2.4; 2.6 | 2.1; 2.7; 1.9 |
| The same on four cores of the busy VM, two turns: violations | 22; 15 | **25; 37** |
| Its slowest, s; untouched Bodies' plans | 10, 8; 2, 0 | **16, 16; 103, 58** |

The last two rows are the price, and the sleeps may be a little worse too. Fifty processes on four cores starve each other, and the lighter ones look like a refuge, above all those with under five busy Bodies, which do not announce their hunger.
We kept the change because a real Body's members are on different machines, where leaving does gain. A host with few Bodies behaves as before, since [tests of real hosts](steady-tests.md) share their cores.
On [six real machines](stuck-bodies.md), noise hid any difference.

## What is left

- A host that loses half of its time, as the whole fleet's worst did, is left at the old pace of 10 to 20 s. It only has more places to go.
- A starved holder still takes in every Body's log, which is why those that need its devices stay badly served. Moving the holder would cost it a copy.
- A host cannot tell that another shares its machine.

**Tests.** Without the new levels, `lead-leaves-starved-host` fails in 30 seeds of 30, and `work-leaves-starved-host` in 13. `all-hosts-starved` and `brief-starved-host` require that nothing moves.
`TestNoMemberIsStarvedBeforeTheVersionRises` fails without the version's gate.
