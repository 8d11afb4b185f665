# A deploy's pause

**Members build a program before its deploy enters the log, while the old one goes on, and the leader encodes and decodes it apart from its loop.**
That takes the pause at 2,200 components from about 200 ms to about 85. The target of 50 ms is missed.

## The problem

From the deploy's record until the next plan's runners start, nothing runs. Profiles on a busy machine, of five deploys before and twenty after, gave these costs for each, in ms.

| Work | Before | After |
|---|---|---|
| The preview, on the loop | 55, in two rounds | 34, in two rounds |
| Reading the request | 16 | 13, in a round of its own |
| **From here on, nothing runs:** checks, encoding and the leader's verdict | 52 | 18 |
| The replica's verdict, and what it hands over | about 20 | 18 |
| Building the program, apart from the loop | 84 | 0 |
| The plan, the runner and the broker's sessions | not told apart | 15 |

The program was encoded five times on the loop, and decoded twice.

## The design

The leader first encodes the program and decodes its graph, once, off the loop. Once any blob of it is saved, it sends the program to the members, and waits until those that run components have built it.
After 2 s it goes ahead without a slow one, whose components then pause as before. Nothing is judged or saved by this, so a lost leader or a refused deploy only wastes a build. Members get the message from version 6.

To build ahead only on the leader would need no message, but a device's host would still pause for its own build.

## Figures

The worst answer in five deploys at 1,000 events a second, in three alternating pairs on four crowded cores:

| | Runs, ms |
|---|---|
| Before | 209, 220, 194 |
| After | 94, 83, 84 |
| After, with a later change that keeps the heap at 130 MiB in place of 450 | 124, 101 |

On `bodylab house --size 2000 --deploys 3` at 5,000 a second, the three deploys took 415, 299 and 286 ms before, and 179, 98 and 144 after. Those include the backlog, and three hosts building on the same four cores.

## The floor, and what is left

The floor is two commits and a runner's start, about 20 ms here. The rest is the verdict, which is worked out five times: for two checks, a preview and two states. `CarryTo` and the handover's plan are each
linear in the program, at 3 to 5 ms. To work them out once, off the loop, needs a frozen copy of the metadata and a proof that nothing between has changed it. That was not tried.
A shortcut for components with one connection removes a map for each from `CarryTo`. Its gain was within the noise.
