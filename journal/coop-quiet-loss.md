# Losing the co-op without a pause

**A home that has its own majority does almost nothing when its remote holder goes or returns: it makes no plan, and dials at leisure.**

## The problem

[With 750 homes](coop-returns.md), those that shared the lab's threads paused for up to 3.5 s when the co-op fell silent or returned. The aim was 0.5 s. [The manual](../docs/coop-machines.md) has today's figures.
In those two runs the co-op took 0.36 and 0.31 of its core in the calm, and 28 and 82 s to return after a kill. Saves that needed it had medians of 252 and 53 ms.

The lab now profiles the homes too. A thread with 123 servers is 40 to 50% busy in the calm, and its collector takes another quarter for up to 2 s, about every 45 s.
In two small runs the worst pause, of 8.8 and 3.6 s, came in a return that met such a collection. A full thread then makes more work for itself: in the first, 44 leaders resigned.
So all the work that a loss or return causes at one moment had to go.

## What each change gains

The *small* runs have 259 homes of 200 components, and two busy loops leave the co-op a third of its core. Each is a single run with `--seed 7`, on a machine whose load was 70 to 230.
Their latencies are mostly noise, so this table has counts and CPU time.

| Change | Before | After |
|---|---|---|
| No plan for a remote holder's loss or return | About 1,050 plans in two losses and returns | None |
| A home that can do without it dials every 1 to 3 s | Five dials in the first 0.5 s, for each address. Dials took 11% of the homes' CPU while it was away | None in the first second |
| A relay's word that a member is absent holds for 15 to 30 s | 0.087 of a core for the relay, with every server dead | 0.024 |
| A starting holder may fill 448 KiB a home before it collects often, and sizes its list of components at once | About 70 collections in a return, which took 2.0 s of CPU | 16, and 0.4 s |

The return after a kill took 34 s before, 24 s with the first change, and 15 s with all four. With 750 homes on a quiet VM, the four were measured only together: the slowest value in the crowd fell from 3,514 to 83 ms.

**Plans.** The earlier entry took them to be needed, because a plan records which holders are away. But only the lax roll call rests on that record, and it is not the default. Under that rule the plans are still made.
So is one for a holder that has been in touch for 10 s and cannot save, since a host with a damaged store goes by the plan to tell whether it is needed.
The price is that an election no longer finds the absence dated, so the five minutes until a sleeper stands in may begin again, once.

**Dials.** The host dials at once when its home loses that majority. It goes by sessions and by the plan, so if a disk at home stalls while the remote holder is away, the holder's return may be noticed up to 3 s late.

**Absent members.** A host now dials its missing peers whenever its own line to a relay opens. So of two hosts that have met, the later finds the earlier, and neither needs to keep asking.

## What is left

**One favoured value had taken 497 ms,** and its cause is still not known. We looked for a wait in the protocol, by stopping and waking the holder of 20 homes at random for a minute.
The old build made 400 plans in that, and yet no value took over 39 ms. We also guessed that a limping holder, as a witness, could get a host at home given up. Stalls of 100 ms at home, on top, lost no host.
The lab now reports its own process's stalls, and the plans of each phase, so that another such value can be placed.

**When every server dies at once,** some values take over a second. With ten homes the slowest takes 114 ms, so that is the queue of 750 elections and reconnections, and no wait in any one of them.

**When each save needs the co-op,** an input costs the holder about 200 µs on the busy machine, and its profile is flat: 28% system calls, 9% applying the log and 7% collecting.
It collects about every 3 s, which fills a core that is mostly busy already. With a whole core for 259 homes, the slowest favoured value of a minute took 83 ms.
We take those collections for the cause of the slowest values with 750 homes, but have not shown it.
