# The whole fleet beside the release, and the density that is clean

**The questions, written before the runs.** [Six machines](stuck-bodies.md#was-it-a-regression) could not tell whether today's build is worse than `3b4e5495` under overload, since one machine's bad minute decides a run there.
A hundred machines average that out. So both builds run all 12,000 Bodies on the same 800 cores, one after the other, with a closing of 100 s that tells late from stuck.

Fifteen Bodies a core will probably miss again. Three groups of five machines therefore run 10, 7 and 4 a core, to find the highest density that has no violation over a real network.

**Today's build is better than `18ec4699` was on other machines, and somewhat worse than the release on the same ones.** No Body with most of its disks was stuck at the end. The builds were `304591bd` and then `3b4e5495`, each with its own lab and the seed 1599419920.
[The manual](../docs/fleet.md#at-full-rate) has the command and both builds' figures. The two runs took 300 core-hours.

## Where the time goes

The limits and the shares are counted [as before](where-the-time-goes.md#the-table). The shares are percentages of the cores' time on the ninety machines that served best.

| Phase | Limit | Half; 90%; last, s | A single one: p50; p99, s | Computing | Kernel | Tunnel | Idle, on disk | Idle | Taken by other VMs | The last ten: taken; idle; computing |
|---|---|---|---|---|---|---|---|---|---|---|
| Forming | Not counted | 16; 19; 27 | | | | | | | | |
| Calm, 14 s | 240 cores, and took 499. 0.06 s for an input | | 0.30; refused | 34 | 22 | 7 | 2 | 25 | 10 | 34; 10; 29 |
| Storm: recovery | 0.1 s | 3.4; 20; 20 | 0.50; 20 | 35 | 21 | 8 | 2 | 23 | 11 | 36; 10; 29 |
| Return: flow | 0.1 s | 3.6; 13; 62 | 0.81; 16 | 34 | 22 | 8 | 2 | 24 | 10 | 38; 8; 29 |
| Return: resuming with a majority | 0.1 s | 3.4; 12; 75 | 1.8; 19 | | | | | | | |
| Churn, 300 s: recovery | 0.1 s | 18; 40; 40 | 0.79; 9.6 | 41 | 23 | 8 | 2 | 18 | 8 | 23; 9; 38 |
| Churn: flow after a return | 0.1 s | 21; 48; 97 | 0.75; 10 | | | | | | | |
| Churn: replacing a member | Not counted | 71; 144; 198 | 5.0; 65 | | | | | | | |
| Closing | | 18; 43; 100 | | | | | | | | |
| *The release:* calm | 240 cores, and took 492 | | 0.29; refused | 33 | 21 | 7 | 2 | 26 | 11 | 24; 13; 33 |
| Storm: recovery | 0.1 s | 3.1; 9.0; 20 | 0.50; 12 | 35 | 21 | 7 | 2 | 24 | 10 | 24; 13; 33 |
| Return: flow | 0.1 s | 2.8; 8.7; 41 | 0.67; 11 | 34 | 22 | 8 | 2 | 26 | 9 | 26; 13; 32 |
| Churn: recovery | 0.1 s | 13; 19; 40 | 0.65; 7.4 | 40 | 23 | 8 | 2 | 21 | 7 | 19; 14; 37 |
| Churn: replacing a member | Not counted | 52; 82; 166 | 4.2; 49 | | | | | | | |

**The last were again the machines that other VMs starved.** The share of inputs not served follows the time that those took, with a correlation of 0.67 to 0.82.

| Quarter of the machines | Taken in the calm, %: today; release | Not served in the calm, % | In the churn, by its own quarters |
|---|---|---|---|
| First | 2; 2 | 4; 3 | 18; 14 |
| Second | 6; 5 | 4; 4 | 22; 15 |
| Third | 13; 14 | 5; 3 | 23; 18 |
| Fourth | 30; 28 | 16; 11 | 33; 27 |

## Is it a regression?

**Probably a modest one, and its cause is not known.** Nearly every figure is worse, in every quarter of the machines, and [three pairs on crowded cores](stuck-bodies.md#was-it-a-regression) leaned the same way. Today's hosts took 4% more CPU in the churn, and wrote 7% more.
Two things overstate it. Other VMs took 34 to 38% of the worst ten machines in today's first phases, and 24 to 26% in the release's. And today's lab excuses less, so the counts of violations do not compare as the times do. One run of each cannot separate these.

| Violations | Today | The release |
|---|---|---|
| Late recoveries | 10,773 | 8,139 |
| Slow or failed replacements, values that long had no outcome, and Bodies that were not whole at the end | 4,588 | 1,190 |
| Saving or claiming without a majority | 1,611 | 2,218 |
| Outputs that lacked saved values | 97 | 57 |

**The 48,496 violations of `18ec4699` were on other machines,** though those lost about as much to other VMs. So the fall to 17,069 cannot be credited to any one change.
What did change in kind is the end. With 100 s to close, only eight Bodies owed values, and each had lost the disks of two holders out of three. In each, the first replacement had not ended when the second disk went, 50 to 216 s later. Why those replacements took so long was not traced. The release's run left nine Bodies that were not whole.

## One Body without a majority

All 1,611 violations of that kind were on one machine, and those that its report lists are of Body 2443. That would break promise 1, so we read its hosts' logs.

| Second | Event |
|---|---|
| 55.5 | The lab is due to ask for the holders, which are A, B and C. |
| 56.67 | The Body saves the start of a change to B, C and D. |
| 57.0 | The storm stops A and C, so the lab expects no majority. |
| 57.76 | The Body saves the plan that follows the end of that change. B and D are a majority, and go on. |

The lab assumes that holders stay as it saw them until a Body's first loss, which overload makes untrue. No two sides ran, and the Body ended whole.
The logs do not say when the change itself ended. It needed two commits in the 0.4 s before A stopped, so **this is an inference**. The release's run had the same kind of violation, whose logs were not fetched.
The check is unchanged, and its violations are counted. It should ask the survivors for their holders after the loss, as it does in a split.

## The density that is clean

Each row is one run of `304591bd` on five machines of 8 cores, with the same scenario, the seed 2604117 and 50 processes. They took 21 core-hours. Densities between 10 and 15 were not tried.

| Bodies a core | Violations | Churn: recovery p50; p99; worst, s | Worst resuming, s | Not served in the churn, % | Untouched Bodies' plans | Taken by other VMs: calm; churn, % |
|---|---|---|---|---|---|---|
| 10 | 0 | 0.20; 1.7; 3.8 | 4.5 | 1.2 | 6 | 9; 7 |
| 7 | 0 | 0.16; 1.2; 2.4 | 2.5 | 0.43 | 0 | 11; 15 |
| 4 | 0 | 0.12; 1.1; 1.7 | 2.0 | 0.59 | 0 | 11; 9 |

None met the target of 0.1% unserved. Five machines cannot show a tail, so 12,000 Bodies on 1,200 cores might still have late recoveries.

## What stands in the way

1. **Replacements are too slow under overload,** at 19 s for p90, and that is what loses Bodies. [Their time](stuck-bodies.md#where-a-replacements-time-goes) is a dozen commits in a row.
2. **A starved holder still takes in every log.** [Moving the lead and the work](starved-hosts.md) showed no gain here beside the release.
3. **An input costs twice its floor,** and [most of that is paid for each round](round-cost.md), so only a protocol with fewer rounds can halve it.

**Wrong guess.** We expected the work on returns to show at full size. At 15 Bodies a core, the machines' own shortage decides first.
