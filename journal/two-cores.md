# One Body on two cores, a quiet one, and its memory

**A client's short callbacks run on the thread that read their values, and the follower that runs components is the one that gets each entry at once.**
Each saves a few percent. The targets for two cores and for a host's memory are still missed, and this page says what bounds them.

## What a wave costs

At `c718c168` and 5,000 inputs a second, the three holders did this for each commit. The least is for the same protocol and placement.

| | Counted | Least |
|---|---|---|
| Writes to sockets; syncs | 5.3; 2.1 | 5; 2 |
| Sleeps of a thread | 8.8 | 7 |
| Calls that poll | 24 | 7 |
| Calls that set a timer | 5.5 | 0 |

The spare calls are cheap. In the hosts' profile, members' rounds with Raft and the allocator took 38%, writing to sockets 13%, waiting and Go's scheduler 13%, switching threads 8%, starting the log's write 8%, and TLS 4%.
Nothing else had 3%.

## Trials

These took five or six turns of 4 s on a quiet VM, two at a time. `ebcf1a16` has the switches and the script. Cells are medians. Equal runs differed by a tenth in the hosts' CPU.

| Design | Hosts, µs | Client, µs | p50, ms | p99, ms | |
|---|---|---|---|---|---|
| The last release | 96 | 19.8 | 2.24 | 4.4 | |
| As it was | 94 | 20.4 | 2.37 | 4.8 | |
| Callbacks are woken through Go's poller | 92 | 15.5 | 2.17 | 4.4 | Kept |
| The runner's host gets entries at once | 99 | 19.4 | 2.17 | 4.8 | Kept; see below |
| One of Go's processors for each process | 96 | 16.3 | 2.37 | 5.4 | |
| A timer slack of 0.3 ms, to slow Go's monitor | 95 | 20.0 | 2.27 | 4.7 | |
| The log's zeros are written before the run | 91 | 20.1 | 2.24 | 4.8 | A bound |
| No collector | 92 | 19.2 | 2.21 | 3.6 | A bound, at 102 MiB |
| Both of those, and no early checkpoint | 89 | 19.8 | 2.16 | 3.5 | A bound |
| What was kept, with waves 1.5 ms apart | 112 | 19.5 | 1.82 | 4.5 | |
| What was kept and every bound, with waves 1 ms apart | 158 | 25.4 | 1.61 | 2.8 | |

So a p99 of 2.5 ms is out of reach even with no collector and over twice the CPU that the target allows. Both targets together need a wave that costs under half as much, and no one part of it is large.

**Callbacks.** A channel that readies a goroutine also wakes a second thread, in case the sender carries on. The client's reader never does: it goes back to its socket.
A byte in a pipe is found by the reader's own thread as it polls. The trial used an eventfd; the pipe also works on macOS, and saved 2.2 µs of 22 in four pairs on a busy VM.
Callbacks that take over 250 µs, or come seldom, keep the channel, so a flood still has two threads and a quiet client no pipe.
The first version used the pipe for links without a socket too. That stopped the fake clock of the client's tests, for which a wait in the poller is no rest.

**The prompt follower.** A race chose it, so half the time all three holders woke for every wave. In ten runs at once on the same cores, preferring the one that sends steps saved a median of 4% (from −5 to 12).
Borrowing the buffer of an entry's message, where each was allocated, saved 3% in the same runs. Both are within the noise of the table.

## What failed

| Design | Result |
|---|---|
| Huge pages for the program's file and the heap | From 5% less CPU to 6% more, and 12 MiB more |
| Sparing the log's file its change of time | Not built. On ext4 without a journal, a sync writes the inode whenever its time has moved. The only way around is to flush the device through another file, which no filesystem promises to honour. |
| Not waking the leader for its own write | Not built. io_uring can defer that only for one fixed thread, and the driver may be replaced. |

## A quiet Body

The row `quiet` starts 2.5 s after the Body is formed. It includes the quick beats of links that are still being learnt, and the one release of memory after the program is loaded, which is a quarter of it.
The row `settled` waits 15 s. Run at once on a busy VM, five hosts at 3 inputs a second took this share of a core:

| Seconds | 2.5 to 8.5 | To 18.5 | To 28.5 |
|---|---|---|---|
| The last release | 2.2% | 0.9% | 0.8% |
| `c718c168` | 2.8% | 1.0% | 1.1% |

A later run of `settled`, at a load average of 150, gave 1.5%. So a Body that has settled is at or under the target of 1.5%, but takes more than the last release did. Filing [traces](traces.md) and collecting a larger heap both show in the profile.

It also still writes twice the bytes. A traced input's entry has about 860 bytes, or 385 packed, and the frame around it over 200. That is two sectors where there was one.
S2's best level saves only 4 bytes more. One sector would take smaller notes and a frame without the replica's metadata, and both are changes of the stored format.

## Memory

A leader has about 53 MiB, of which 33 are pages of the program's file and 20 its own. The last release had 45 in all.
Package initialisers and a start touch a little of nearly every part of the file, and Linux maps 64 KiB around each touch. So 16.5 of 18.2 MB of code are resident, and 10.5 of 13.9 MB of the runtime's tables.

Patterns that most hosts never use are now compiled when first needed, which took what the initialisers allocate from 3.2 to 2.1 MB. The parser's burst no longer lets a small heap triple.
The largest host's peak still did not change beyond the 2 MiB by which runs differ. The rest would take a smaller program, where no library has a tenth of the code, or more collections, which set p99.
Unmapping the file's pages would [free nothing](commit-cost.md#what-is-left), and was again not done.
