# A plan that moves nothing leaves the runners at work

**Decision.** From version 6, a plan may name an earlier epoch whose runners go on. The judge accepts that only if the term, the program, the time, the zone and every component's host are unchanged.
It is still a new epoch, so `status`, the history and the holders' rules read it as before.

## The problem

Every plan threw every runner away. An independent tester (a model) showed what that costs a home, with a phone that runs nothing and leaves or returns every few seconds:

| Work | At `3b4e5495` |
|---|---|
| A Go kind's call of 4 s | One value took 36 s and 12 calls |
| The same with 8 s | No result after 101 s and 21 calls |
| 600,000 timers, on a host 100 ms away | Nothing came out until the phone stopped, after 47 s |

`status` showed no trouble. Three earlier measures each spare one kind of work: the kept large results of calls, the [kept state](input-cost.md#state-across-a-plan), and [plans that are put off](idle-plans.md) on shared hosts.

## Options

| Option | Verdict |
|---|---|
| Put idle plans off in homes too | A phone that stays away for longer than the delay still restarts the work, and a holder's absence must be saved promptly |
| Make no plan when a member that runs nothing comes or goes | Each change of members has a numbered plan, and plans record which holders are away |
| Keep calls and timers across a restart of the runner | It needs one mechanism for each kind of work, and the next kind is missed |
| Change the list of hosts within one epoch | Much reads an epoch as one fixed plan: the checkers, clients' receipts, and the rule that holders change only with an epoch |
| **A new epoch that continues the last one's runners** | Chosen. The fence compares a step with the runners' epoch, and each host keeps its count of steps |
| Restart only the hosts whose components change | Not built. A runner decides what waits for what by the whole placement, so it would have to take a new one while it runs |

So a plan that moves one component still restarts all runners, and so does an election.

## What it takes

- The leader continues only if each host with work still has the leader stream that started its runner. A runner that has failed ends its stream, so it is never continued.
- News of the continuing plan can reach a member before the start that was sent for the earlier one. The member therefore accepts a start for the runners' epoch, and not only for the newest.
- A runner writes for the version at which it started, so the first plan after a rise restarts it. We first missed that, and `TestNoPlanContinuesRunnersFromBeforeARise` failed in two seeds of three.
- A runner's state passes to the next only if no epoch came between. Continued epochs count as its own.

## What it gains

In the simulator, a call of 8 s had no result after 12 s and four plans, and now has one: `TestAMemberThatRunsNothingDoesNotStarveASlowCall`.

We expected a fleet's return to gain too, since a change of holders makes two plans that move nothing. It did not: 59 late recoveries in six runs, against 50 without.
We also tried to stop putting idle plans off, now that they restart nothing. That gave 49 against 13, so they are still put off.
