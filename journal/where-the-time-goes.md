# Where the time goes in the whole fleet

**The question, written before the run.** One machine cannot hold 24 Bodies a core, because [its disk](fleet-disk.md) gives out first. The whole fleet has 15 a core and a hundred disks, so it may meet another limit.
Since its last run, backlogs are handed over by number and followers apply late. What do its machines spend their time on now, and why are the slowest ones slow?
A short run on five machines tries the scripts. Then all 12,000 Bodies run once on 800 cores, and every machine writes down its kernel's counters each second.

**The answer is that the tail decides.** Other VMs took 45% of the time of ten machines, which had no room left. The other ninety were idle for a fifth of the calm, and still served badly.
The run had 48,496 violations, against 14,876 [the last time](fleet.md#the-whole-fleet-again). No older build ran on these machines, and the last run did not record what other VMs took, so **a regression is not ruled out**.

The build was `18ec4699`, and the seed 7310594. [The manual](../docs/fleet.md#at-full-rate) has the command. The trial on five machines had 340 violations and nothing missing, while other VMs took 15 to 58% of their calm.
It was not clean, and we went on because five machines cannot show a tail. Both runs together took 163 core-hours.

## The table

Half, 90% and last are over the 100 machines, and a machine has finished when the last of the 120 Bodies that it loads has. A single one is one Body's recovery, or one input.
The shares are percentages of the cores' time, on the 90 machines that left the fewest inputs unserved. The last column has the other ten.

| Phase | Limit | Half; 90%; last, s | A single one: p50; p99, s | Computing | Kernel | Tunnel | Idle, on disk | Idle | Taken by other VMs | The last ten: taken; idle; computing |
|---|---|---|---|---|---|---|---|---|---|---|
| Forming | Not counted | 17; 23; 34 | | | | | | | | |
| Calm, 14 s | 240 cores, and took 513. 0.06 s for an input | | 0.39; refused | 36 | 22 | 8 | 2 | 22 | 10 | 45; 6; 26 |
| Storm: recovery | 0.1 s | 6.7; 20; 20 | 0.72; 20 | 36 | 21 | 8 | 2 | 22 | 12 | 42; 7; 28 |
| Return: flow | 0.1 s | 5.5; 22; 34 | 0.92; 22 | 37 | 22 | 8 | 2 | 21 | 11 | 45; 6; 27 |
| Return: resuming with a majority | 0.1 s | 4.5; 16; 33 | 2.4; 22 | | | | | | | |
| Churn, 300 s: recovery | 0.1 s | 35; 40; 40 | 1.1; 14 | 42 | 23 | 8 | 1 | 16 | 11 | 34; 7; 34 |
| Churn: flow after a return | 0.1 s | 38; 63; 90 | 1.2; 20 | | | | | | | |
| Churn: replacing a member | Not counted | | 7.3; 136 | | | | | | | |
| Closing | | Over half used all 22 s | | | | | | | | |

A storm lasts 20 s and a sleep 40 s, so recoveries of those lengths ended only when the lost host returned.

**How the limits were counted.** The floor for an input is taken as 4 µs of CPU, from a prototype of the reference workload with Raft, TLS and a synced log, and the fleet sends 60 million a second. Whole machines took 2.1 times that, although they refused 9% of the calm's inputs.
An input waits 50 ms for the lab's next send on average, and then needs two round trips of 3 ms. The lab sends every 100 ms, so it can see no shorter recovery. The typical recovery took 7 to 11 times that.

**How the shares were measured.** Each machine read `/proc/stat`, `/proc/pressure`, `/proc/diskstats` and its tunnel's CPU time every second. *Computing* is user time. *Kernel* has both sending and writing, which were not told apart, and *tunnel* is sending alone.
In the calm each of the ninety sent 135 MB/s and wrote 116 MB/s, at 0.3 ms a write. So the disk, which stops a single machine, was no limit here. For 55% of the time some thread was ready and had no core, since work comes in bursts.

## Why the last were last

**They were slower machines, and did less work than the rest.** Across the hundred, the share of inputs not served follows the time that other VMs took, with a correlation of 0.8 in every phase. Their writes took 1.8 ms.

| Quarter of the machines | Taken by other VMs in the calm, % | Idle, % | Not served, %: calm; churn |
|---|---|---|---|
| First | 1 | 29 | 12; 30 |
| Second | 6 | 25 | 12; 36 |
| Third | 12 | 18 | 17; 40 |
| Fourth | 36 | 10 | 43; 56 |

The churn's figures are by its own quarters. The first row matters most: machines with time to spare left an eighth of their inputs unserved. We infer that they waited for others, since a Body has five members on average, and so about four in ten have one on the worst tenth.
A commit needs only a majority, but a component or a leader on a starved host holds up its whole Body. In the calm's 14 s, 728 plans followed an election and only 234 moved work off a slow host. Which member each Body waited for was not recorded. [The logs later showed](starved-hosts.md) that those elections were mostly the lead leaving slow hosts.

## What was missing at the end

1,231 outputs lacked 681,752 saved values, and 453,681 inputs had no outcome. No host panicked, and no value came twice, wrong or out of order.
The machines' reports list only their first violations, which name 58 of those Bodies. In 31 of them a replacement had failed, and in 15 those of two or more hosts had.

The lab may take a neighbourhood's next disk 10 s after the last, and a replacement took 41 s at p90. So those 15 probably lost two holders' disks at once, which no promise covers, and **their waiting values would then be gone for good**.
22 s of closing was too short to tell late from stuck, but [the logs later showed](stuck-bodies.md) what became of most. The [run of 768](fleet-disk.md#through-a-storm-and-churn) showed the same on one machine, where it is cheaper to trace.

## What stands in the way

1. **A starved host keeps its work.** The remedy for a tail is to move it. A host can measure its own wait for a core, and its Bodies could place the lead and the components by that. One machine with a few throttled processes can show the gain.
2. **A replacement waits behind ordinary load,** though the Body survives no further loss until it ends.
3. **Kernel and tunnel take nearly half of the busy time.** Only then is a cheaper input worth more than the first two.

**Wrong guess.** After the single machine we expected the disks to be the limit here too.
