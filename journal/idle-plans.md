# Plans that move nothing

**On a host with many busy Bodies, the plan for a member that runs nothing waits until the burst is over. And a runner there keeps its credit across a plan.**

## The problem

[A remote holder's loss](coop-quiet-loss.md) had become nearly free once it cost no plan. So we counted the fleet's plans, in 150 s of churn with 150 Bodies.
About 1,050 of 1,750 were for the loss or return of a member that ran nothing, and moved no component. They come at the worst moment, since all Bodies of a host make them at once, beside the few that have work to move.

Each plan also threw away the runner's window for steps. The new one had 64 KiB until its first step was saved, even in a drain, which was [meant to have 512 KiB](returns.md#after-the-run-of-12000) from the start.
On a crowded host that first answer can take a second.

## What each change gains

    bodylab fleet --seed S --bodies 96 --full 96 --processes 10 --threads 4 --tick 100ms --scenario churn --duration 100s --calm 6s --closing 10s --dir /dev/shm

Each fleet had four cores of a 32-vCPU VM, and the four builds of a seed ran at the same time. At 24 Bodies a core that VM was about 90% busy, and its vCPUs lost 2% of their time to other VMs. Each cell is one run.

| | Not served, %, with seeds 21; 22; 23; 24 | Mean | Mean of the recoveries' p99, s | Violations in all |
|---|---|---|---|---|
| Neither | 39.1; 33.6; 7.2; 9.4 | 22.3 | 4.0 | 140 |
| Credit is kept | 33.6; 28.5; 8.9; 7.7 | 19.7 | 3.6 | 130 |
| Plans are put off | 39.6; 29.5; 6.4; 8.2 | 20.9 | 3.4 | 121 |
| Both | 29.3; 25.7; 3.6; 7.4 | 16.5 | 2.9 | 107 |

That build kept every runner's window, and a test then found a paused Body at twice its limit, because the Body's room was still forgotten at each plan.
Now both are kept, and only on a crowded or draining path. The table was not taken again.

The kinds of those violations were not recorded. Neither change shows in the CPU time, and a fleet this full still misses its targets by far.

## Options

These fleets shared five cores of a busy machine, two or three at once, so they are much noisier. The figures are the share not served, without and with the change.

| Option | Result | Verdict |
|---|---|---|
| Never make such a plan | 0.68 and 0.67% with cores to spare. Without: 6.9 and 5.0; 4.6 and 2.3; 3.3 and 4.1 | Only a trial of four lines. `status`, the choice of a backup's taker and a client's standby all read the plan's hosts as the members that are up, and would each need another source |
| Put it off for 11 to 15 s after a loss, and 3 to 7 s after a return | 4.6 and 3.5; 3.3 and 4.1 | The late plan can still meet another host's burst |
| **The same, and up to 45 s more while the host is crowded** | With the kept credit: 7.6 and 6.7; 4.9 and 3.7; 2.3 and 2.8. Then the table above | Chosen |
| Let runners work on through such a plan | Not built | The judge rejects their steps, and that is fixed for stored logs |

By 11 s a lost holder has been swapped, which takes a plan anyway, or is often back. Nothing is put off under the lax roll call, for a member with claims, or while a component has no host or would move.

## The price

It takes five busy Bodies on the leader's host, so a home plans as before. On such a host, `status --wait` [takes 3 s](bugs/wait-for-a-late-plan.md) after such a loss or return, and a backup whose taker was lost waits for the late plan.
A client whose own host has fallen silent, and ran nothing, no longer gets a hint of that from its standby, and goes by its own detector.
