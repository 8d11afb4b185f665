# The tail of recoveries

**A sweep reports each story's distribution of recovery times, and work goes to whatever is over 3.5 s, not to the seeds that happen to fail.**
Any change shifts every seed, so only a shorter tail lasts. `bodylab sim --slow 3.5s` lists those runs.

## The problem

At `fb36d27`, 24 of seeds 1 to 100,000 failed, and none had been traced. In 8,000 seeds, the 62,000 recoveries of `chaos` had a median of 29 ms and a p99 of 1.9 s,
which is the 2 s that a silence may last. The failures were no continuation of that curve. They were a few kinds, each with a tail of its own.
Listing every slow run with its drawn sizes and the faults in force sorted them at a glance: 20 of 48 had a link for small packets, and nearly all the rest tiny pieces or windows.

## Faults of the product

Each figure is of that change alone.

| Kind | Cause | Now | Before and after |
|---|---|---|---|
| A lost leader noticed after 10 s | Beats that had queued through a pause each raised the round trip, to 6.6 s | A trip of over 550 ms counts once for each trip | 5.9 s to under 2, in a test of the link |
| A majority claimed for ever | Of two writes in one instant the second stuck, and both had one stamp | Stamps differ | A test of the link |
| Links for small packets took 2 s, and then 2 s more | Each is found out only by its first large message | A stream that stands still has full packets sent on all the host's links | `small-packets-alone`, 1,000 seeds: worst 4.4 s to 2.8; over 3 s, 37 to 0 |
| A peer that returns only to go again | Each silence had the full 2 s | After an absence it has only its link's patience | Two flaps at once, 1,000 seeds: over 3 s, 21 to 11 |
| A near leader whose links flap | TCP's backoff stalls it for seconds, and no session ends | It resigns after a second without a word from any holder | `near-flapping`, 1,200 seeds: 7 failures to 1. `unheard-leader`: all of 50 to none of 1,000 |
| Hand-overs without end | The successor's last entries were still on their way, so the leader won and resigned again | Attempts are 2 s apart | `hand-over-fails`: 27 of 300 to 0 of 600 |
| A leader's disk stalls on blobs that the majority needs | Only the log and checkpoints were timed | It resigns | `stalled-blobs`: 12 of 60 never recovered, then none of 500 |
| A returning holder's plan waits behind the log that it missed | Raft hands a link 8 MiB at once: 30 s at 2 Mbit/s | That log has a window by delay, unless commits wait for it | `return-to-a-narrow-link`: 27 of 60 to 0 of 600 |
| A timer 0.5 s early | A calendar that has stopped is noticed when it is 2 s off, and just then still agrees with the others | The middle calendar decides, or of two the nearer | A test of the clock |
| Tiny pieces were a rate limit | A link was handed eight a round | The bound is in bytes, and a whole blob costs one trip to the disk | `stranded-blobs`, 250 seeds: p99 3.8 s to 3.0 |

Options that lost, all by reasoning but the last two:

- **Padding a write each second** finds small-packet links with no trigger. It triples a quiet link's traffic for a rare fault.
- **Dropping a wedged leader's sessions** gains as much, but ends those of every other Body on the host.
- **Waiting until the successor has every entry** makes a hand-over sure. Under load on a slow link that moment never comes.
- **Not waiting for each blob on a disk that is known to be stalled** changed none of 500 seeds.
- **Applying the far leader's rule for stalls at every distance** took `near-flapping` from 7 failures to 6. It needs a session to break, and none does.

The first padding went only to the suspect and the witnesses, and passed in the simulator, whose links narrow both ways. On real sockets one direction can, so a beat now says that the peer's stream is missed.

## What no design could pass

The check asked for a *new* value within 5 s. Promise 3 puts every older one first. A window of 256 bytes passes six values in a turn, so
a backlog of 15 s needs longer than that with every component running: in `stranded-blobs`, each run over 2.5 s had that window.

| Option | Why not |
|---|---|
| Widen the drawn windows | They are what makes a short run block, split and evict. |
| Excuse any output that is delivering | A slow drain with the product's own sizes would pass. |
| Allow a share of the outage's length | The same, and the share is arbitrary. |
| **Components must run at 5 s. The new value gets what the drawn window and link need for the older ones** | Chosen (`sim/backlog.go`). With the product's sizes and links without limit, that is microseconds. |

The price is an upper bound: four trips for a window's turn, eight where every value is a blob, and a copy of each value to every member. In such runs a drain that is two or three times too slow passes.
We first priced only what was left at 5 s, which failed runs that had nearly finished. A review then found that a Body which delivered nothing could have the whole allowance, so it now lasts only while older values keep coming.

Two stories hold a copy that the majority needs for 4 s, and so leave values one. We started their limit again at the plan, since the promise needs filled disks. The review undid that: it gave 5 s more, of which 1 run in 5,000 needed 62 ms.

Three stories were wrong in themselves:

| Story | Mistake | Now |
|---|---|---|
| `disks-fill-*` | The 60 s for a refusal included filling the disks, which one program did in 61. | They start when the disks stop filling. |
| `long-absence` | It held the log against the state of one instant, which readers had just cut to a third. | Also against the largest of the last 2 s. |
| `harsh-narrow` | Senders offered three times what the link carries, into a queue without end. | Those loads slow down once 64 deliveries are owed. |

## Sweeps

Each is of seeds 1 to 100,000, and none lost a value or forked. From the third on, they also draw far hosts, narrow links and overload.

| Commit | Failed | |
|---|---|---|
| `fb36d27` | 24 | |
| `a31d51a` | 3 | The early timer, the stalled blobs and a flapping leader |
| `65e8ada` | 14 | Seven were one new bug: a small snapshot passed its leader's greeting, and was dropped for good. |
| `76c35b9` | 5 | |
| `19921fc` | 7 | Below |
| `1f87f44` | 19 | The same product, without the [excuse for a far flapping leader](recovery.md#what-the-check-asks). The worst took 6.2 s. |

The sweep of `19921fc` had 1.1 million recoveries. 1,604 took over 3 s and 366 over 4 s. 44 runs had one of over 5 s, up to 8.5, and passed by the allowance for distance or older values.

| Seeds | What happened |
|---|---|
| 52419, 47461, 11201 | Links of a worker or leader flap or stall, at a distance. Sessions end one by one, up to 5 s after the first cut. |
| 63064 | At 500 ms the leader leaves, and the network then splits but for one member. The election ends after 4.3 s. |
| 29795 | At 500 ms four of five hosts reboot. The plan comes after 3.6 s, and values take longer than their way. |
| 58953 | Saturated hosts have a plan in 0.2 s, and then 2,000 older values to work off. The check allows nothing for processors. |
| 98614 | Every value is a blob, and the leader's disk stalls. A second plan, 2 s after the election, throws away the work under way. |

## What is left

- `narrow-large-state` is pending. The load now [yields to a holder that catches up](bugs/copy-never-finishes.md), but recoveries on such links are still late.
- A leader with one flapping link of several is found only when that session ends.
- A component stands still while its blobs land, and a landing waits for the slowest of its files. A route of blobs takes 1 to 3 s after each plan.
- The audit's wait of 5.9 s at 20 Mbit/s was a backlog at the client. Outputs never paused for more than 2.5 s. But with two holders left, commits took over a second on the one link that also
  carried the blobs, and credit, which narrows with delay whoever causes it, let through a third of the 100 small values a second. Why they took that long is not in the records.
  One run of `scripts/full-links 20 6s`, on a busy machine, now had small values wait 3.8 s at most.
