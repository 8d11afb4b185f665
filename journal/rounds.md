# The cost of a round

**One goroutine reads a process's sockets, runs its Bodies and writes the results** (`host/loop`). Work that is slow, or that blocks,
moves to goroutines of its own. The log is written as whole sectors through io_uring, and through the kernel's cache where that is not to be had.
A busy host asks its clients for fewer waves, and a follower that no commit waits for gets entries in batches.

## The problem

The released commit took 130 µs for an input at 5,000 a second on two cores, and needed 6 ms between waves to do so. A message passed from
a socket's goroutine to a worker, to the log's goroutine and back, and each pass woke a thread, and often Go's monitor. [Single changes](remaining-costs.md)
had gained little, since the other hand-overs remained. A prototype with one goroutine took 55 µs of its hosts' time with waves 1 ms apart.

## Where it stands

Three alternating runs of 4 or 5 s on an idle 32-vCPU VM: `1453994` against `61ef0cf`, which also has the new client and evaluator. CPU includes the client.

| Load | Figure | Released | Now | Target |
|---|---|---|---|---|
| 5,000/s, two cores | p99, ms | 9.2, 9.6, 10.5 | 4.9, 4.6, 5.7 | 3, **missed** |
| | CPU, µs | 122, 139, 140 | 115, 120, 123 | 90, **missed** |
| | Bytes written | 1,740, 1,741, 1,711 | 974, 1,160, 977 | 500, **missed** |
| | Largest host, MiB | 40, 41, 46 | 43, 43, 42 | 50 |
| Home conditions, four cores | p99, ms | 17.2, 17.7, 18.4 | 16.4, 16.9, 17.9 | 16, **missed** |
| 3/s | The hosts' share of a core | 3.3, 2.8, 3.5% | 1.2, 1.1, 1.0% | 1.5% |
| | Context switches a second | about 1,100 (shared machine) | 114, 107, 107 | 150 |
| | Bytes written | 21,026, 20,753, 14,746 | 9,899, 1,741, 9,728 | 2,000, **not shown** |
| 60 Bodies, 16 cores | p99, ms | 82, 81, 83 | 42, 69, 42 | 40, **missed** |
| | CPU, µs | 24, 22, 24 | 24, 27, 25 | 6, **missed** |
| 2 million/s offered, files in memory | Refused | | 23, 37, 25% | none, **missed** |

The last three rows of *Now* shared the VM with a second such run, and in the middle one the VM was short of processors. Alone, 60 Bodies took 21 µs, once.
At 3/s a frame is one sector for each holder. The two large figures are about 128 KiB more over 15 inputs, the size of the second segment's zeros.

## What each change gains by itself

All figures are from `bodylab bench --losses 0` on idle 32-vCPU AMD EPYC VMs, with ext4 on virtio. **Each cell is one run of 3 to 5 s**, and equal
runs differed by a tenth in CPU and by half in p99. A row compares runs on one VM, of one commit with a trial switch; the switches are not in
the history. The client and the evaluator changed between rows, so rows do not add up. CPU is the hosts' µs for an input.

| Change | Load | Without | With | What it cost |
|---|---|---|---|---|
| Direct writes from the loop (`4364fa8`, `3e55aac`) | 5,000/s, two cores, 2 ms waves | 209 µs, 22,900 switches/s, 2,120 B | 143 µs, 11,500, 1,585 B | Reading old entries now goes to the disk. Kernel threads finish each write, for about 15 µs an input that no process is charged. |
| The same | 3/s (shared machine) | 13,300 B | 1,830 B | |
| Peers' sockets on the loop (`604d901`) | 5,000/s | 155 µs, p99 7.8 ms | 143 µs, 5.9 ms | A thread for the guard, and a coroutine for each socket |
| Neither of those two | 5,000/s | 233 µs | 143 µs | |
| Awaiting the write outside Go's poller (`0754702`) | 5,000/s | 143 µs, 11,500 switches/s | 134 µs, 9,900 | The driver keeps a core from Go for up to 1 ms |
| Batches for the third holder (`ebcf1b2`) | 5,000/s | 139 µs, 1,398 B | 109 µs, 1,129 B | It lags by up to 100 ms, so after a leader's loss the other follower must win |
| Waves 2 ms apart, not 6 (`0e13ecb`) | 5,000/s | 64 µs, p99 9.3 ms | 143 µs, 5.9 ms | Most of what the others saved |
| No rest among few peers (`61ef0cf`) | 60 Bodies | 17.1 µs, p99 62 ms | 17.8 µs, 41 ms | 4% of the CPU |
| A driver that stays under half busy (`369ec86`) | 60 Bodies, with rests; two VMs | p50 83 ms, p99 145 ms | 31 ms, 62 ms | |
| No checkpoint each minute for a trickle (`77cd041`) | 3/s (shared machine) | 40 to 550 KiB a minute for each holder, beside 100 of log | One an hour, or for each MiB of log | A start replays up to that MiB |

The clock and the guard's timer (`69efdb4`) were 2.4% and 2.3% of the hosts' profile, and were not timed apart.

## Decisions

**Coroutines, not callbacks.** Frames, TLS and the committer stay ordinary code that waits. `iter.Pull` switches to them without the scheduler, so
the plain path is the same code on a goroutine. A served socket leaves Go's poller, or each packet would still wake a thread there.

**Nothing may hold the loop up.** Running rounds in place was once turned down because a stuck Body would block a shared link. Now a job that
has run for 4 to 8 ms has its driver replaced. The guard first waited in Go's poller. But a driver that was woken there has taken the only thread
that was in it, and makes no call that would wake the monitor, so a job that computed would not have been noticed. The guard has its own thread.

**io_uring, not `io_submit`.** The prototype used the older interface. A killed process that has such a context closes its sockets 59 to 77 ms
later, against 1.1 to 1.6 ms with io_uring or with neither (three runs each). Every recovery from a kill would have paid that.
The price of io_uring is that a write can outlive its process, and land on its successor's. It keeps a lock on its file, for which `Open` waits.
The kernel starts a write in the call only if it need not wait, so the call can be raw, and does not wake the monitor.
A process under a seccomp filter takes the plain path, since Android's kills for an unknown call. That includes most containers.

**Sectors of 512 bytes**, where the filesystem says so. A drive with larger pages rewrites one for each, as it did before, so there the
saving in wear is smaller than these counts. Segments are [filled with zeros](#the-zeros), once.

**The gap between waves follows the loop's load** (`schedule/waves.go`): 2, 4, 8 or 24 ms. Waiting once, in the client, is cheaper than
resting at five hops. On two cores, 1 ms took 168 µs for a p50 of 1.5 ms, 2 ms took 109 for 2.2, and 3 ms about 76 for 2.9. p99 was 4.2 to 9 ms at all of them, with no trend.
A host with 16 peers or more still rests for up to 4 ms, since their messages do not come together ([measured](fleet.md#the-cost-of-an-input)).

**Batches only where commits are quick.** In home conditions they saved 14% of the CPU, and p99 went from 17.7 to 18.2 ms. There they are off, as on bad Wi-Fi,
where the second follower hides the first one's stalls. If a commit takes twice its usual time, everything withheld is sent at once.

**Large entries are compressed off the leader's loop** (`aeb87d4`). Offered a million inputs a second, a Body refused 23%, and none with
compression of large entries left out. That would cost the disk and the network where they are busiest, so the work moved instead.
Offered two million, it now refuses 23%, against 45% with compression on the loop.

## The tail

We timed every round, write, collection and checkpoint of all six processes on one clock, and looked at what ran during the slowest 2.5% of the deliveries.
A wave at 5,000/s on two cores takes 1.0 to 1.3 ms:

| From the client's write | ms |
|---|---|
| The leader takes the sends, and feeds them on | 0.2 |
| The other host's components, and its step | 0.1 |
| The entry reaches the prompt follower | 0.15 |
| Both write and sync | 0.45 |
| The answer, applying, and the client's read | 0.2 |

An input first waits up to 2 ms for its wave, so p90 is 2.85 ms before anything goes wrong, and p99 about 3.1. The prototype with 2 ms waves has a p99 of 2.8.
What lies beyond had three causes. Holds, lingers and batches for the third holder never showed.

| Cause | How often | Inputs over 3.3 ms each time | Now |
|---|---|---|---|
| Filling a segment with zeros, on two or three holders at once | Every 4 s, while the store is young | 55 to 80 | In pieces of 64 KiB, 5 ms apart (`4f5e2f2`). p99 was 5.2, 4.0 and 5.2 ms, and then 4.5, 4.4 and 4.4. |
| A collection, in any of the six | Three a second, half of them the leader's | 15 to 50 | As it was. Without any, p99 was 3.6 ms against 5.0, once, and a host had 109 MiB. |
| A checkpoint, 10 to 15 ms of work | Every 10 s on each holder | 60 to 100 | As it was |

Go's pauses are under 1 ms. The harm is that its workers fill both cores for 2 or 3 ms, and the kernel's thread that ends a write waits for one.

Equal runs on one VM differed by half, so the following were switched every 500 ms within a run. Cells are two runs of a minute. The middle column is about p98.

| Design | Hosts' CPU, µs | Slow inputs, ms | |
|---|---|---|---|
| A kernel thread starts each write | 86, 84 | 6.5, 3.2 | One stall of 78 ms fell in the first |
| **The call starts it where it can** (`d6e3cc8`) | 81, 80 | 3.15, 3.15 | Linux 7.3 can, for some. Others still take the thread. |
| The same, with time slices of 200 µs (`c4b5030`, reverted) | 92, 88 | 4.0, 3.3 | Meant to let a round push a collector aside. The kernel's thread keeps its long slice, and ours switch more. |
| A write, and a sync linked to it (a trial edit) | 94, 96 | 3.25, 3.4 | Meant to keep that thread out of it |

Closer waves do not help while collections set p99: 1.5 ms gave 4.0 ms at 154 µs, and 1 ms gave 4.0 at 185, on a VM where 2 ms took about 135.
Huge pages for the heap (a trial edit, 30 runs each way with files in memory) saved 1% of the CPU, and cost 3 MiB.

## The zeros

A store fills each segment with zeros before it first uses it, and reuses it from then on. That is about 16 MiB for each holder: the log between two checkpoints,
and a segment at each end. At 5,000/s it is over in 25 s, so a run of 4 s sees 840 to 1,230 bytes an input, and one that starts after 30 s sees 473. The prototype fills its 16 MiB before it is timed.

Reserving the blocks instead (`c588a34`, reverted) brought the short run to 450, but only in `/proc`. Each commit then also writes the inode, for which no process
is charged: the device took 52 MiB, against 40 to 55 with zeros, and context switches rose from 7,200 to 10,800 a second. This ext4 has no journal, which would cost more.
Linux can also have a device write the zeros, but this one cannot. Filling 16 MiB when the store is made would only move them out of sight.

## What failed

- **Always waiting outside Go's poller** while the loop is busy: 157 µs against 143, and a p99 of 8.3 ms against 5.9.
- **Huge pages** for a heap over 64 MiB, a trial edit. With 60 Bodies the hosts took 20.5, 22.5 and 19.7 µs, against 20.1, 22.9 and 21.0 beside them.
- **A fixed limit of 1 ms** for running a job in place. With 60 Bodies most jobs were under it, the driver was full, and we blamed the disk and the rests.
  Files in memory still gave a p50 of 73 ms; a limit of 0.2 ms and no rests gave 24.
- **Handing short jobs on whenever the driver was busy.** On a saturated host that put heartbeats at the back of Go's run queue. It now takes a spare core.

## What is left

With those changes, and those to [waves](waves.md), three runs at `61d2e7a` or just after gave a p99 of 3.2, 3.3 and 3.6 ms, at 85, 91 and 99 µs. Home conditions gave 15.6 ms twice.
Both targets together would need waves 1.5 ms apart that cost a quarter less. In a profile that counts the kernel, on a loaded machine, members' rounds are 31% of the hosts' time,
writing to sockets 14%, the kernel's threads for the log 14%, Go's scheduler 11%, the rest of the log's write 5%, and reading 5%. A wave wakes a thread 12 times.

### Before the waves were rebuilt

The hosts' profile at 5,000/s on two cores, at `ebcf1b2`, in µs for an input (114 in all):

| Part | µs | |
|---|---|---|
| Members' rounds | 57 | Applying on three replicas 12, components 11, allocation 5, taking sends and steps 4, Raft 3.5, feeds 3, proposing 3, receipts 2 |
| Writing to peers and the client | 20 | Mostly loopback TCP, both ends |
| Sleeping and waking | 15 | |
| Reading | 7 | |
| The log's write, up to the kernel thread | 7 | |

The rounds are now the largest part, and no function in them is large. The same code takes 3 µs for an input at the peak. A wave of ten inputs touches
about eight paths, and each is a send, a feed, a part of a step, a receipt and a delivery, judged four times, on cold caches. The prototype has one record for a wave.
With 60 Bodies it is the same at 120 inputs a wave: applying is 20% of the hosts' time, components 16%, taking messages 13% and system calls 19%.
The log shows it too: 583 bytes for an input once segments are recycled, with all three holders prompt. The next step is one record for all of a client's sends
in a wave, and one receipt. That changes the log's records and the client's protocol, and was not built ([what was](waves.md)).

An entry's bytes are copied once into the entry, compressed once, copied by Raft, copied into a message and a write buffer for each follower,
encrypted, and decrypted into one allocation there. Each holder sums them once, copies them once into its sectors, and unpacks them once.
At the peak, copying is 9% of the hosts' time, S2 9%, and checkpoints with their compactions about a fifth.
