# Some recoveries take over five seconds

**Found by** the simulator, in 28 of seeds 1 to 100,000 at `fa5924f`, and by earlier runs of the fleet and the audit. **It is fixed in part:** at `d019ebf` 19 of those seeds are late, by up to 12.1 s.

Each of the 19 was traced, and each cause had an attempt. None of those was kept.
At `0123e14`, where the seeds mean other runs, 18 were late, by up to 13.0 s (seed 8772). Those were not traced.

| Cause | Seeds | Tried | Result |
|---|---|---|---|
| The links of a leader or a candidate flap | 9 | [Seven rules](flapping-leader.md) | At best 21 of 1,200 runs late, for 28 |
| Large values at a distance | 6 | [Three changes](far-large-values.md) | No fewer late runs |
| With blobs, a second plan for a holder that cannot save throws away the first one's work | 2 | That plan waits until 4 s after the last | Seed 60018 passed, and 18547 took 6.4 s for 6.5. `stalled-blobs` did not move in 200 seeds. A reboot would wait that much longer for the holder. |
| New values wait behind a backlog | 1 | A connection holds half as much | Seed 8772 was late elsewhere, by 5.5 s for 12.1. In `strained-hosts`, 1 of 400 for 2, but the longest took 21 s for 23, and 4% fewer values were saved. |
| | | An old backlog shuts its input twice as fast | Seed 2146 of that story took 16 s for 18 |
| Every host starts at once, at round trips of 500 ms | 1 | Runners start before the first plan is saved, though it moves the time | In `far-restart` the median fell from 3.8 to 3.4 s, and 3 of 1,000 were late as before. Timers would go by an unsaved clock. |

In the cold start that was read, the plan came after 3.8 s, and the first values needed another 2.2 s for their way.
Real processes also miss on [crowded hosts](crowded-hosts.md), and with [single sends from afar](far-single-sends.md).

Misses of earlier builds were played again at `a857317` or just before it, once each:

| Case | Result |
|---|---|
| Several faults at 500 ms, `harsh-far` | **1 of 912**, 6.1 s |
| A cold start at a distance, `far-restart` | **1 of 500**, 6.0 s. The hosts met after 1.6 s, and the plan came after 3.8. |
| New values behind a backlog, `strained-hosts` | **2 of 300**, 14 and 18 s, and three of 5 to 11 s within their allowance. The plans came within 0.6 s, and then 11,000 or more older values had to [go first](../credit.md#why-overload-broke-promise-4). |
| Blobs and a stalled store, `stalled-blobs`; blobs with no host, `stranded-blobs` | None of 200, and none of 100. The first was rarer than that before, so it may remain. |
| A slow holder under `many-senders` | None of 1,000, where 2 had failed |
| 13 splits of five processes at round trips of 270 ms, one or more of them with no majority | At most 2.5 s |
| Five losses among values of 2 MiB, all behind one queue of 250 kB at 80 Mbit/s that dropped 6% of packets | Small values took at most 2.5 s, where they had taken 12.7 |
| Four kills under `bench --shape large-state --cores 3 --rate 7000`, in a run of 45 s | At most 0.74 s, and 0.95 s on a return |

**The tests could hide worse.** A run ended at its first late recovery, so a mark for that also covered whatever would have come next, and two marks accepted a Body that was stuck.
Now the run holds its next fault until the outputs flow, and goes on to its end. It is stuck if they deliver nothing for a minute, or if the Body does not settle even without load.
That at once showed [a link filled with repeats](probe-repeats-fill-link.md) and [a copy that never gained](copy-never-finishes.md).

A test excuses a run only if a miss is its one failure, its story is listed in `misses_test.go`, the miss is within that story's bound, and few of the story's first seeds miss too.
Outside those samples, only `far-plans`, `far-large-values` and `narrow-large-state` are excused. A reviewer (a model) took out excuses for `chaos` and six more, which would have covered the seeds that are kept for earlier late recoveries.

There are three kinds of miss, and each is bounded apart: a late recovery, a Body that settles only once the load stops, and a steady load of which too little is saved.
All three once counted as lateness, so that an excuse for the first covered the others.

| Story | Late runs, earlier | Longest | At `5e5ee99` | Longest | Bound |
|---|---|---|---|---|---|
| `near-flapping` | 1 of 2,000 | 6.9 s | 0 of 60 | | 2 of 60, 8 s |
| `harsh-far` | 1 of 912 | 6.1 s | 0 of 60 | | 2 of 60, 8 s |
| `far-flapping` | 10 of 600 | 7.2 s | 2 of 180 | 6.5 s | 5 of 60, 10 s |
| `far-plans` | 5 of 300 | 12 s | 4 of 180 | 7.8 s | 6 of 60, 20 s |
| `far-large-values` | 2 of 120 | 71 s | 1 of 180 | 49 s | 5 of 60, 2 min |
| `narrow-large-state` | 96 of 1,000 | 54 s | 13 of 180 | 17.5 s | 14 of 60, 1 min; 2 may settle only without load |

With large values put back, at `5e5ee99`. No recovery may take over 30 s, and only two of a sample over 10 s. [A larger survey](../audit.md#bounds-on-known-misses) gave those limits.

| Story | Late runs | Longest | Bound, of 12 |
|---|---|---|---|
| `far-flapping` | 17 of 100 | 10.7 s | 6 |
| `far-hosts` | 17 of 150 | 9.2 s | 6 |
| `far-restart` | 10 of 100 | 8.1 s | 6 |
| `harsh-far`; `far-hub` | 1 of 48 each | 5.6 s | 4; 3 |
| `far-hosts-300`; `far-link` | 0 of 48 each | | 3; 2 |
| `far-senders` | 0 of 48, but 27 saved too little, at worst 21% of their load | | 2; 11 may save too little, down to 10%, but 45% in all |
| `all-hosts-slow`, `flapping-disk` | 0 of 48 each | | 0 |

The bounds are well above the means, because every change to the core draws a new sample.

**The allowances are capped.** Each grows with a backlog or a copy, and so would have grown with a bug. About 1,800 runs at `5e5ee99`, most of them of the stories that need these, gave:

| Allowance | Most that was granted | Most that was needed | Cap |
|---|---|---|---|
| A value's way, behind older values | 4 min | 20.5 s | 30 s |
| Time that does not count while a majority waits for a copy | Unlimited | 4.6 s | 20 s |
| Senders slowed without a break, on narrow links | Unlimited | 9.9 s | 2 min, which is twice the bound on a late recovery there |
| An effect's backlog at the end of a run, beyond 60 s (from [a later survey](../audit.md#bounds-on-known-misses)) | Unlimited | 121 s at a distance, and 146 s on starved hosts | 4 min |

**Two stuck runs of `narrow-large-state` come from the model.** They are seed 1240 on `bd767aa`, and later 2856, the only one among seeds 1001 to 4000. In both, a clone and its original take each other's sessions
without end, and the run holds the clone's removal until the outputs flow. A real host refuses the second process. With that refusal in the simulator (`refusesClones`), neither is stuck.
The harsher network stays, since it tries more ways to fork.

**`troubled-heir`** had been given the lax roll call, because 13 of 200 seeds were stuck under the strict one. That is [the wait after a reboot](one-old-image.md), here for a holder that is being replaced.
The story again plays both rules. Where the promises allow the wait, every member must name that holder, and a `vouch` must end it. None of 600 seeds fails.

**Test.** `TestKnownMisses` has an expected failure for each cause, and `TestCrowdedHosts` for the backlog. They used to name seeds and pass either way, and 10 of 25 such cases showed nothing.
Each now plays seeds until the miss shows, and fails if none does. Three causes were too rare for that, and have harder stories:

| Story | Shows in |
|---|---|
| A leader is lost at 500 ms while another holder's links flap | 3 of 40 seeds |
| Twenty cold starts at 500 ms | 1 of 30 |
| A leader's disk stalls in a flood of blobs, on slow hosts | 3 of 20 |

`TestKnownMissesStayRare` and `TestFarStoriesWithLargeValues` hold the bounds. `TestALateRecoveryHidesNothing` checks the simulator.

## A cold start of eight hosts on narrow links

Seed 6000136 of `chaos`, at `1a13f00b`, took 34 s to recover from a power cut of all its eight hosts. The new plan was saved 1.2 s after the power came back, and there was no other.
The rest was the backlog: 1,137 deliveries were outstanding, and up to 479 older values stood before the first new one of an output. The leader's uplink carried 2 Mbit/s, some values were large,
and the seed had cut windows to 256 bytes and the pieces of blobs to 1 KiB. The backlog moved in bursts, and a gap of 1.2 s between two ended the allowance for older values.

We played the same seed, and changed one thing while the power was off, so that the faults and the backlog stayed as they were:

| Change | The recovery |
|---|---|
| None | 33.9 s |
| The product's cache for state | 32.8 s |
| The product's window, with or without that cache | 20 to 22 s |
| Uplinks ten times as wide | Within its allowance |

The first guess was the small window, but that explains only about a third. This is the known miss of links that are too slow for their load, which `TestKnownMisses` marks as "narrow links". We did not count what the bytes were spent on.

## MQTT traffic on a narrow link

Three of 800 seeds of `bodylab sim --mqtt` recovered in 5.6 to 9.3 s. All three had uplinks of 2 Mbit/s, and each passed without that traffic, and with those uplinks ten times as wide, though either change also alters a seed's faults.
Of 100 seeds of `harsh-narrow`, one was late with MQTT traffic, by over three minutes in which its outputs crawled, and none without it or with the wider links.

So this is taken for the known miss of a link that is too slow for its load. What is new is that nothing sheds this load. The broker slows only a client that sends over 32 KiB a second. Each of the model's sends about 4,
which the queues, the log and the subscribers multiply.

At `683c4c98`, 9 of 450 seeds of `harsh-narrow` failed with MQTT traffic. Two of those crawled until they had used up the simulator's five million events, and we counted their bytes.
In seed 373 the leader's uplink was full: 62% log, 17% leader streams, and 13% greetings, because its calendar had stopped. Each commit was therefore slow, and a path moved one window in each, which that seed had cut to 256 bytes.
In seed 208 the pieces of blobs were so small that the talk about them was eight times their bytes.
With the product's own sizes and small values, none of 600 seeds was late. So this is the known miss of small windows and large values on slow links, which `TestKnownMisses` marks without MQTT.

That was wrong in part: [the broker had no credit](broker-fills-narrow-links.md), and with it 1 of those 450 seeds is late.
`large-values-20` with MQTT traffic is still late in most seeds. Its links are to the scale of its values, 39 kB/s, but its devices are not, and would fill such a link alone.

## 100,000 seeds at `c5b0c17c`

Seeds 7,000,001 to 7,100,000 took 40 minutes of a 32-core machine's spare time. None lost a value, forked or stayed stuck, and 37 failed in other ways. They were not traced one by one.

| Failure | Seeds | The slowest |
|---|---|---|
| A late recovery in `chaos` or `churn` | 26 | 7035601 took 26 s, 7090652 took 13, 7032451 took 12, and 7082636 took 10 |
| The same in the stories of distance or large values | 7 | 7058818 took 8.2 s |
| [A slow leader stayed](slow-leader-stays.md) | 3 | |
| `thin-uplink` found saves slower without the uplink | 1 | In two other such seeds, the remote holder had been hiding a slow disk at home |

The five seeds in that table were traced later, on the same commit.

| Seed | What held it up |
|---|---|
| 7035601 | A flood on narrow links |
| 7090652 | Eight hosts lost power during a change of holders, on narrow links. Two elections and four plans followed within 5.2 s. |
| 7082636 | Six hosts lost power at a distance. The plan came after 4.2 s. |
| 7058818 | A leader was killed on links that large values filled. The plan came after 0.7 s, and the small values long after it. |
| 7032451 | The links were near, and the plan came after 1.3 s. [A merge never got its turn](merge-starved-by-bulk.md#a-source-that-also-goes-round-the-merge). |
