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

So a plan that moves one component still restarts all runners, and so does an election. [Their slow work goes on](#work-that-outlives-its-runner).

## What it takes

- The leader continues only if each host with work still has the leader stream that started its runner. A runner that has failed ends its stream, so it is never continued.
- News of the continuing plan can reach a member before the start that was sent for the earlier one. The member therefore accepts a start for the runners' epoch, and not only for the newest.
- A runner writes for the version at which it started, so the first plan after a rise restarts it. We first missed that, and `TestNoPlanContinuesRunnersFromBeforeARise` failed in two seeds of three.
- A runner's state passes to the next only if no epoch came between. Continued epochs count as its own.

## What it gains

In the simulator, a call of 8 s had no result after 12 s and four plans, and now has one: `TestAMemberThatRunsNothingDoesNotStarveASlowCall`.

We expected a fleet's return to gain too, since a change of holders makes two plans that move nothing. It did not: 59 late recoveries in six runs, against 50 without.
We also tried to stop putting idle plans off, now that they restart nothing. That gave 49 against 13, so they are still put off.

## Work that outlives its runner

Elections and moves still starved slow work. In the simulator, with one of either every 3 s, none of three calls had ended after 36 s. Now all have, and one that takes too long has failed.
An election must throw unsaved steps away, so restarting only some hosts would not have been enough. The two kinds of work that take long are handed on instead, in memory and on the same host. Nothing new is stored or sent.

**A call of a custom kind** runs on against its old unit, which nothing changes any longer. The next runner waits for it, goes on counting its 10 s, and finds its result or its failure among the [keepsakes](blobs.md).
So the rule that lets it count is the one for large results: the same program, value and state, and for a call that read the time or has timers, the same saved version of the component's account. Keys that it missed are handed on too.
Calls now also come one at a time across plans, as the kind's contract says.

| Option | Verdict |
|---|---|
| Let the new runner adopt the whole errand | Its results name the old runner's streams and origins, and the new one may choose another value first |
| Keep every call's result | Each quick call would encode its values once more |
| **Keep a call that a check has found twice, or whose runner has ended** | Chosen. No call reads the clock for it |
| Let an errand go on after it has repeated a result | Our first version. The next slow call then replaced a result that was not yet saved, and two values took turns for ever |

**Timers** are handed on by a component that has 2,048 or more, with as many pages as it has read. Comparing versions, as for state, would seldom do: a busy component nearly always has a step on its way when a plan comes.
So each part notes what its timers were in the log, until it is saved, and the next runner undoes the parts that were lost. It then sorts them again, a page in each round, through the code that reads the leader's pages. A timer takes 24 bytes more for that.
Asking the leader for the doubtful timers would have needed a new message, and a round trip.

**What is left.** A built-in expression is made again, but its count of steps bounds it to a fraction of a second on a common processor. A call that read the time is made once more if quick calls shared its errand, or the step before it is not known to be saved.
A deploy restarts everything. Timers are read again if another host has worked for the component, or if an election comes before the runner's plan is known to be saved, or before it has had a deploy's present values.

**Tests.** `TestASlowCallEndsThoughEachIsOvertakenByAPlan`, `TestManyTimersAreReadThoughPlansKeepComing` and the simulator's `TestSlowCallsEndThoughEveryPlanRestartsTheRunners` failed before.
`TestTimersThatAreTakenOverAreThoseOfTheLog` loses steps at random. The runner's and the simulator's quick tests also passed once with the bound of 2,048 set to 1.

## A call that ended late

With an election every 3 s, seed 1 of `TestSlowCallsEndThoughEveryPlanRestartsTheRunners` ended its three calls about 10 s late, since the one that takes too long was made twice.
Its failure counts only if the step before it is known to be saved. The next runner could see that from the account's version, but only if the old epoch's number had not gone to another plan, and the one proof of that was a saved step.
A runner whose only step met an election had none. The member's own view says whether a plan is saved, so that is now passed on too. Sixty seeds of both disturbances pass.
`ac5dced1` had only shifted the schedule.
