# What a wave costs

**A wave takes a third fewer writes between hosts and a quarter fewer bytes. With the other changes of these hours, the hosts' CPU for an input fell by 13 and 16% in two pairs.**
Hosts and clients together still took 6.5 µs in those, so the target of 5 is missed there.

The runs were on four cores of a busy VM, on its disk unless they are *saturated*, which had files in memory. A *pair* is two fleets at once with one seed, on the same four cores or on two each.
Equal builds differ by about 3% in a pair with room, and by more near saturation, where a fleet that falls behind gets longer and so cheaper waves. Counts, from temporary counters, are therefore the firmer evidence.

    bodylab fleet --bodies 60 --full 60 --processes 25 --tick 100ms --threads 4 --scenario calm

A process of the whole fleet has 12 Bodies and 24 peers, and four cores allow only one of the two. So the loop's changes were timed with five or six processes, in a build where two peers count as many.

## The problem

A profile of two real machines at 15 Bodies a core (`4e02b0f3`) showed what loopback hides: **traffic between hosts was about 27% of the busy time.**
The machines' tunnel had 9 points, the kernel's threads and interrupts about 8, and the hosts' own sockets and TLS 10. Go's scheduler and monitor had 5, and the log's writes 4.

| For one wave of 500 inputs | Before | After | Least |
|---|---|---|---|
| The client's writes; the host's to it | 1.6; 1.0 | 1.05; 1.0 | 1; 1 |
| Entries | 1.0 | 1.0 | 1 |
| Trips of the values to another host's runner, each two messages | 0.86 | 0.62 | about 0.45, with the best holder leading |
| Appends, each with an answer | 2.6 | 1.6 | 1, and a share of a batch |
| Writes between hosts | 6.7 | 4.5 | about 3.3 |
| KB between hosts: entries; to runners; from them | 50; 19; 20 | 50; 13; 2.4 | 39; 10; 0.2 |
| Writes of the log | 2.9 | 2.3 | 2, less what Bodies share |
| Members' rounds | 12.1 | 8.7 | about 6 |
| Context switches of the hosts and the lab, with five processes | 28 | 22 | |

The fewer appends are from batches for the slower follower (`3bbfb237`), which also spares rounds and writes of the log. The client's figure before is from a smaller fleet.
Each link also sends one or two datagrams a second, whatever its load. That is 2% of a real process's messages, and was left alone. At rest, 600 Bodies took 0.2 of 40 cores.

So the protocol itself wasted little. The gaps were bytes that the receiver already had, leaders in the wrong place, and threads that woke each other.

## What each change gains by itself

| Change | Counted | The hosts' CPU, in each pair |
|---|---|---|
| A step names the values that it was fed (`bd842a23`) | 13 and 16% fewer bytes, the clients' included | −9 and +8%: noise |
| The lead waits for a deploy's busiest member, and plain components prefer hosts with storage (`cb6f4fce`, `b59a8618`) | 10% fewer bytes, and 5 to 10% fewer packets | −8 and −1% |
| A tick's credit and acknowledgements go with the next wave (`2373e8fe`, `93bb8eb6`) | 0.58 further writes for a wave, and now 0.05 | −1 and +3%, before the second commit: noise |
| As many spare segments as are in use (`78ac5a02`) | A quarter of a steady log's segments had been new files. The test has none; the fleet was not counted again | Not timed |
| Only the leader hears each step of lag (`a4824d9a`) | Near saturation those greetings, with their probes and echoes, were two in five of all messages. A step now takes one greeting in place of 4.4, unless it crosses *slow* | Not timed apart |
| A rest is outside Go's scheduler (`cf6d91a2`) | 6% fewer context switches | −2 and −1% |
| A host that rests keeps its rounds on one thread (`82fb047d`) | 3 to 24% fewer context switches | −5, −4, +5 and −2%, on cores of their own. Its p99 was no worse in any, and it left no input unserved, where the other build did in three |

The first two should be worth more on a real network than here. A lone home did not change beyond the noise: `bench` took 120 to 132 µs an input against 122 to 132, and `house` 733 and 797 against 748 and 774.

**Naming values.** An input, an output or a filter emits what it was fed, so its step sent the leader bytes that the leader had just sent. From version 7 the leader keeps each fed chunk until the member's round has ended, and the step has its position instead.
This is below the log: the leader restores the record to the byte, so the judge knows nothing of it. The member compares bytes, and so needs no word from the runner on which kinds pass values on.
Letting the leader read the values from its speculative state would have kept nothing, but they may be gone by then, and a step cannot be asked for again.

**The lead.** A deploy [moves the lead to the work](placement.md#why-the-lead-follows-the-work-only-at-a-deploy), but that was tried once, often before the members that had just joined could vote. So 24 of 60 leaders ran nothing.
The leader now waits for a busier member with storage, until a host is lost. Our first form also resigned amid a change of holders, and in about 5 of 60 Bodies the wrong member was then elected. Now 3 to 5 of 60 have most of their work elsewhere, mostly on a standby.
The price is that the hand-over can come long after the deploy, as when a fifth holder joins and a standby gets its vote. It comes at most once.

**One thread** had [been kept for hosts in trouble](crowded-loop.md#when-it-applies), because it slowed five hosts that each had over a core of work. A host with 16 peers already rests between passes, and in the fleet it has a third of a core. Its driver still hands rounds on when it is nine tenths full.
A host declares its own stalls to its peers, so longer passes could slow the noticing of its loss. That margin was 495, 562 and 824 ms with one thread and longer rests, against 537, 417 and 795. No loss was timed in a pair.

## What lost

**Longer rests** (`a36bb7e3`, undone by `2aa10377`). A rest goes by the Bodies with four turns in 100 ms, so it shrinks as waves grow longer. Counting every active Body kept it at 4 ms.
On shared cores, with two other changes, that seemed to save 7 and 13% and serve as much. These saturated pairs had cores of their own:

| | With | Without |
|---|---|---|
| The hosts' µs for an input | 5.21; 5.00; 5.33; 4.01; 4.02; 5.28 | 5.27; 5.30; 5.33; 4.10; 4.03; 5.30 |
| Not served, % | 3.0; 0.2; 3.0; 0.1; 4.2; 7.0 | 3.4; 0.0; 0.2; 0; 1.5; 0.6 |

The waits count as a queue, so hosts hold values and refuse them sooner. [An earlier trial](input-cost.md#what-lost) had shown the same, and we thought that 4 ms was short enough.

One worker in place of four saved 1.5% in one pair, with a longer p99. It was a variable, and is not in the history.

**Wrong guesses.** We expected resting outside Go's scheduler to remove most switches, but the threads that took over rounds made them. And the first change to the client removed only a third of its further writes, where one tick had seemed enough. We infer that its two timers of 100 ms fall into step.

## What stands in the way of the floor

- **Three quarters of the bytes are now entries,** which 2.6 followers each get. Most of an entry is the values that outputs must keep, and [better compression](fleet-disk.md#the-disk) costs more than it saves. Only fewer copies would help.
- **About two in five TCP packets on loopback are bare acknowledgements.** The kernel sends them as a large message is read. Nothing was tried.
- **Polls that find nothing** are about 4% of the profile, in a dozen places, and wait for memory. Skipping the round after a member's own write might save 1%, and one mistake there is a stuck Body.
- **Each member times its own lag,** with 8 to 16% of all rounds near saturation. One alarm for a host would do.
- **A loss leaves the lead where the election put it.** A host with better offers that returns gets neither the lead nor the work.
