# Locality or spreading, and where the leader goes

**Work is packed onto few hosts of the best rank, and comes back from a last resort.** The lead follows the work at a deploy, and leaves
a disk that holds the Body up. Both leave [a starved host](#a-slow-host), and do not go back.

## The problem

The reference program has 25 alike paths, and two hosts can take either end of each. The first
planner broke such ties toward the less loaded host, and the founder stayed leader although it ran
nothing. A profile showed all five hosts awake in every round: the leader sent and received four
messages where one would do.

## Options

- **Spread:** ties go to the emptier host; the lead stays where it is.
- **Pack:** ties go to the busier host. The busiest holder campaigns first, and after a deploy a
  leader hands over to a holder that has more than twice its components.

Three alternating runs at commit `b070391`, idle 32-core machine, 5,000 inputs a second; medians.
Commit `f6d9e7d` is the last that spreads.

| | Loopback p99 ms; CPU µs | 2 cores: p99; CPU | Home conditions: p50 / p99; CPU | Recovery from a kill, home |
|---|---|---|---|---|
| Spread | 5.1; 622 | 14.5; 230 | 17.2 / 21.0; 352 | 58 to 68 ms |
| **Pack** | 4.6; 454 | 10.2; 157 | 14.6 / 18.7; 267 | 52 to 79 ms |

Packing saves a round trip and a third of the CPU, and lets the other hosts sleep. We had feared for
recovery, since losing the leader now also moves most components. It made no difference: a move
copies nothing, so moving 175 components takes as long as moving 12.

The price is peak rate, because one loop then leads and runs most of the program. A household is
three orders of magnitude below that peak, and pays for idle cores in watts.

## Why the lead follows the work only at a deploy

Moving it whenever another holder is busier would add a pause and a plan after most losses, and in
a storm each Body is allowed three plans. A deploy pauses the Body anyway. After a loss the order of
campaigning usually finds the right leader for free. A busier member that has only just joined [is waited for](wave-cost.md#what-each-change-gains-by-itself).

## Ranks

A component used to stay wherever it was unless that host had just been lost. After a laptop's nap and a rolling restart, the phone was
the only host that had not, so it took the heating, and kept it. There are now four ranks: steady; just back; only dialling out, without
storage; flapping, from three losses without 30 s of calm between them. A component goes to the best rank that can run it.

A host that has just restarted ranks above a phone, so the plan that its return causes anyway brings the work back. Only the end of
flapping needs a plan of its own, and gets one only if a component would leave a phone or another flapping host. Work does not
move between hosts that are steady or just back: after a rolling restart each turns steady a few seconds after the last, and
every one would have cost a plan. Without the rank for phones 49 of 50 seeds of `work-returns` fail, and as many without that one plan.
The first version of the story passed without it, because restarting the leader too wiped every score.

The count of recent losses is the one score behind ranks, the choice of [holders](holders.md) and the will to lead. A leader that is wedged
counts a loss against itself, where it had a timer of its own.

## A slow disk

A leader applies only what it has synced itself, so its disk sets everyone's delay even when the followers are a majority without it.

| The leader gives way when | `lead-leaves-slow-disk` | `all-disks-slow` |
|---|---|---|
| Never, short of a stall of 2 s | 20 of 50 fail | |
| Its syncs take over 20 ms | | 50 of 50 fail: the lead moves for nothing |
| **The followers commit 20 ms, and half a sync, before it** | 0 fail | 0 fail |

The last measures the gain of moving and nothing else, needs no messages, and stays quiet when hosts share one busy disk. It takes eight
such writes more than quick ones, over 10 s, or one stall. Over 2 s was too short: in a storm on 900 Bodies, 750 untouched ones made 35 plans, in bursts
on single hosts while their neighbours copied state. The member then stays last in line until its own syncs are quick again. A timer would have
sent the lead back to it, to be found slow once more.

Counting writes missed a disk that stalls for 1.5 s at a time with a few quick writes between, and took 10 s over one that was very slow. So waits of 300 ms or more are also
added up, less a quarter of the time between them, and 2 s of those cost the lead. The bursts that made 2 s too short are of shorter writes.

A state store that stalls stops applying but not the log, so the leader looked healthy and saved nothing. After 2 s of that it now
hands over: 5 of 5 seeds of `large-values-state-stall` fail without. It still counts toward a majority, because it can still save the
log. Counting it as absent would unseat a healthy leader whenever two followers were slow over a checkpoint.

## A slow host

In [the fleet](fleet.md), Bodies refused beside VMs that lost up to half of their time, while their other members idled. `bodylab fleet --slow 1` reproduces that:
one process is stopped for half of the time, in spells of about 60 ms, and its disk stalls for 2.5 s every 15 s or so. With 100 Bodies on ten processes of a shared machine,
the first 45 s had 357 plans before and 29 after, all in the first 25 s. The calm's p99 fell from 459 to 262 ms, and a Body's plans in all, with 90 s of churn, from 20 to 7.

**The measure** (`core/lag`) is how late a member's own alarm rings, four times a second while values flow. It runs unchanged in
the simulator, and covers stops, a crowded machine and a crowded loop alike. The stuttering process showed about 30 ms, and the others 0 to 7.
A scheduler's own count of waits would miss a stop, during which messages wait in the kernel. A round trip does not say which end is slow.

| Rule | Without it |
|---|---|
| The lead leaves after 10 s at over 20 ms, for a holder under 8 ms. Work leaves likewise, for a prompt leader | `lead-leaves-slow-host` fails 25 of 25 seeds, and `work-leaves-slow-host` 17 of 30; with it, none of 60 and of 100 |
| The time counts only while both hold | Reasoned: after an overload, the host whose mean fell first would get the lead |
| Each Body adds up to 10 s of its own | Reasoned: all of a host's Bodies would leave at once, and swamp the next |
| The process must also get less CPU than its jobs take by the clock (`5ab25f3`) | 25 of 30 seeds of `overload-2` and `overload-10` moved the lead to a follower that only had less to do. `4f2dd06` is that design |

The last rule has a price: a small processor that is not starved, only full, keeps the lead until the next election. A quiet Body measures nothing, and stays.

**Elections** put a slow holder last, then go by the work that each has, then by the needs that it can meet. At first any lag came before the work, and
nothing looked at needs. The planner packs the program onto the holder with the devices whoever leads, so every value could then make an extra trip.
In churn the share of Bodies with all their work on the leader still falls from about 50% to 40% at times, since neither returns to a host that was lost.

**A flapping disk** cost three plans for each stall: the offer of `storage` went, the holder was listed as away, and both came back. A timer that keeps the offer
withdrawn would hurt a Body with one storing member. Instead a change of offers brings a plan only if a component must move or a refusal changes, and a
holder in touch is listed as away after 4 s, not 2. Twelve would be quieter, but a reboot meanwhile would wait for that holder, and `reboot-while-asleep` failed.
A second stall within five minutes makes the member count as slow. Six stalls in `flapping-disk` cost up to 18 plans before, and at most 2 now.
