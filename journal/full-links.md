# Full links

**A connection that overfills its link and loses packets is paced by the kernel, and a broken copy resumes by comparing digests.**
The detector's rules here were replaced by [datagrams](failure-detection.md#why-datagrams).

## The problem

Between machines held to 80 Mbit/s, copies of 250 MiB to emptied holders made live peers look silent, for the full 2 s. That cost
12 plans in 150 s, and a copy that had reached 256 of 262 MB began again under a new leader.

**The wrong guess** was that heartbeats waited in a long queue, so [copies got a window](large-values.md). But a queue delays all
connections alike, and the status records showed one connection standing still for seconds while its neighbours moved. Some of those
that stood still carried nothing but heartbeats.

**The cause is loss.** A full link drops the packets of every connection. TCP delivers nothing past a lost one, and doubles its wait
each time that it is lost again: from about 230 ms, three in a row come near 2 s. On those machines `ss -ti` caught connections in
such a wait 105 times, up to the third doubling, while the round trips of the copies never passed 114 ms. Two things
make it bad there. Their kernels use BBR, which does not slow down for loss, and their packets have 60,000 bytes, so a queue holds few.

A first attempt to reproduce it had packets of 1,500 bytes and `tbf` on the hosts' own interfaces, and showed nothing. What did
was a small program that forwards between TUN devices, one in each host's namespace, through a queue in each direction.

## The options

| Option | Outcome |
|---|---|
| A narrower window for copies | Not built. A page has at least one stored part of 512 KiB, which alone overfills a shallow queue, and the log's catching up has another window. |
| Wait longer than 2 s | Not built. The waits double, so a second more buys less than one more loss, and promise 4 has only five. |
| Reno in place of BBR | Tried, by route. No give-ups behind the two queues tried, but 7 to 11% of small packets were still lost, and a policer still caused 2. |
| Limit the rate of a connection that loses packets | Built: `internal/host/transport/throttle.go`. |

The throttle reads the kernel's counts, and only for a session that has more to send than its link takes. When over a thirtieth
of the bytes are lost it has the kernel pace that connection at three quarters of its rate. The limit then grows, slowly at first,
and ends 12 s after the last cut. It needs no agreement between the processes that share a link. At first it covered the log as well as copies and
large values, which [made busy hosts collapse](overload.md#1-the-throttle-slowed-the-log).

At first a fiftieth counted as full. Random loss of 1.5% then set it off, and copies moved 116 MB where they had moved 426.

Some loss remains, since that is the signal, so the detector learned two things. [Datagrams](failure-detection.md#why-datagrams) have since replaced both.

- **Bytes behind a gap** show that the peer was alive after the lost packet. While the kernel holds any, it gets the full 2 s. A
  pause or a clean cut leaves no gap.
- **A host with a throttled session,** at either end of it, asks and grants 2 s on all its sessions. This came from the second run
  below: two copies converged on one host, which lost a third host's acknowledgements for 400 ms. Its heartbeats stopped for want of them.

## Between machines

Six virtual machines of 2 cores, 4 ms apart, each held to 80 Mbit/s each way. Two Bodies keep 250 MiB each, and five holders' disks are
emptied within 150 s. Each row is one run, and these are all the runs that were made.

| Build | Live peers given up | Needless plans | Packets sent again | Samples in a doubled wait |
|---|---|---|---|---|
| Before | 25 | 11 | 5,611 | 105 |
| Throttle and gaps (`b1ad4c6`) | 1 | 0 | 574 | 3 |
| Also patience on all sessions (`eaefc6e`) | 0 | 0 | 572 | 2 |
| The same | 0 | 0 | 467 | 0 |

The price is speed: from 30 to 60 s, one host's three copies together moved 8.5 MB a second in each of the last two runs, against 10.0 in the run that first showed the fault.

## Other links

One host sends three copies for about 45 s, through the forwarding program, with 4 ms for a round trip. Each cell is one run on a shared machine:
live peers given up, then megabytes that the receivers had at the end. A link of 80 Mbit/s carries about 450.

| Packet | TCP | Link | Before | `eaefc6e` |
|---|---|---|---|---|
| 60,000 | BBR | Queue of 20 MB | 0; 452 | not run |
| 60,000 | BBR | Queue of 1 MB | 0; 458 | 0; 446 |
| 60,000 | BBR | Queue of 250 kB | 14; 169 | 0; 437 |
| 60,000 | BBR | Queue of 100 kB | 19; not comparable | 0; 108 |
| 60,000 | BBR | Queue of 16 packets | 4; 420 | 0; 395 |
| 60,000 | BBR | Policer, bursts of 200 kB | 5; 249 | 0; 172 |
| 1,500 | BBR | Queue of 32 packets | 0; 434 | 0; 404 |
| 1,500 | BBR | Policer, bursts of 64 kB | 0; 437 | 0; 399 |
| 1,500 | BBR | Random loss of 1.5% | 1; 426 | 0; 425 |
| 1,500 | CUBIC | Queue of 32 packets | 0; 275 | 0; 280 |
| 1,500 | CUBIC | Policer, bursts of 64 kB | 0; 331 | 0; 325 |
| 1,500 | CUBIC | 20 Mbit/s, queue of 20 MB | 0; 114 | 0; 121 |
| 1,500 | either | 10 Mbit/s, queue of 10 packets | 0; 52 to 53 | 0; 52 to 53 |

So ordinary packets were never in much danger. On loopback, a quarter more load than the hosts could take and values of up to 16 MiB did not once set the throttle off.

## Resuming a copy

Keeping the sender's image and position is exact and cheap, but helps only while both ends keep running and the leader stays.
Comparing digests works after anything, but a state that changes all over matches nowhere. So the receiver always answers an offer
with a SHA-256 of each mebibyte in its spare area, and the sender skips those that match. The sender also keeps the image of a broken
copy for at least 10 s, so that they all do. Nothing depends on where the old bytes came from, and there is nothing new on disk.

| One copy of 241 MB at 80 Mbit/s (shared machine): MB held before and after | Before | Now |
|---|---|---|
| The receiver is paused for 3 s | 67, 7 | 68, 80 |
| The leader is killed | 47, 10 | 111, 114 |
| The receiver is killed | 48, 8 | 153, 160 |

## What is left

- A queue of one or two packets is used poorly, as the rows for 100 kB and the large policer show. Random loss of over 3% also counts as a full link.
- The throttle stops at 512 KiB/s for each connection. At 10 Mbit/s BBR still lost 19% of the small packets.
- macOS offers no pacing, and Linux before 4.19 does not count lost bytes. No real radio was measured.
