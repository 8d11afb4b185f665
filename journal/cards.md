# Slow cards

**A connection's credit follows the time of a commit. A leader applies what the followers have committed, without waiting for its own disk.
A copy of the state is written once, as tables.** Sharing a sync among a quiet home's events is designed below, and not built.

*Cards* here are files in memory with 30 ms added to each sync, on `home` links. *The house* has 204 components on three hosts. Its bridge, one connection, sends 55% of the messages,
and its rate triples for a tenth of each second. Every answer was checked, and none was wrong. The machine was busy with other work, so trust ratios.

These are alternating runs of `bodylab house --conditions cards` at 5,000 events a second, with seeds 21 to 23. The later build also has other changes of the same hour.

| | Before | After | Target |
|---|---|---|---|
| p99, ms | 606; 2,523; 1,409 | **369**; 79; 84 | 120 |
| The worst answer while the leader's card stalls for 1 s | 1,308; 1,890; 1,531 | 91; 96; 96 | 120 |
| While a follower's does, twice in each run | 272 to 1,752 | 93 to 98, and once **170** | 120 |
| A refill of 128 MiB, s | 40, on a fixed house | 6.6; 6.6; 6.7 | 8 |
| A refill of 1 GiB, once, at 200 a second | About 300, estimated | 25 | 60 |

Seed 21 gave 104 and 95 ms when it was run again. The two slow runs came at a load average of 50 to 65, which is their likely cause, but that was not shown. Another house had 138 ms in a leader's stall.
The floor is two syncs and the links, or about 65 ms. About once a second a commit takes three. That fits the start of a new file of the log, and was not looked into.

## One connection

A connection could have 64 KiB unsaved, which is 160 Zigbee messages. On cards that is 2,750 a second. Past that the bridge's delay grew without bound, and its light switches waited in the same socket.
The bound is there for the neighbours: whatever a flood has unsaved is ahead of them in one queue. So a wider credit must cover the wait for disks, and no wait for the leader's processor.

The hub times an event each millisecond. Those with little ahead of them give the time of a commit, and a connection may have 64 KiB for each 10 ms of it, up to 2 MiB. On a fast disk nothing changes.
An event that is late behind a full window narrows that, by Little's law. Past its first 64 KiB a connection may take no more than is left of twice the size, so a flood leaves room for a bridge.

These are from the model in `credit_test.go`: 30 ms syncs, and p99 in ms. The slow leader takes 200 µs an event, as a small board might.

| Option | A bridge at 5,000 a second | A bridge beside a flood, on a slow leader |
|---|---|---|
| 64 KiB, as before | 13,650 | 64 |
| 1 MiB | 60 | 677 |
| By the commit's time alone | 60 | 270 |
| Narrowed once in a round trip, past 5/4 of the commit's time | 60 | 148 |
| Narrowed by every late event, past 5/4 | 60 | 118 |
| **The same, past 9/8** | 60 | 100 |
| Once in a round trip, past the commit's time itself | 60, but it fell behind for good on 250 ms syncs | 90 |

On real hosts, a house at 200 a second had these waits beside connections that published as fast as they could. They are single runs.

| Flood | Before: its rate; the house's p99; the leader's MiB | After |
|---|---|---|
| One, on cards | 2,800; 93 ms; 65 | 17,800; 67 ms; 84 |
| Twenty | 39,000; 150 ms; 122 | 65,000; 92 ms; 104 |
| One, on a fast disk | 34,000; 15 ms; 95 | 62,000; 7 ms; 92 |
| One, with all hosts on one core | 2,800; 89 ms; 66 | 18,800; 82 ms; 76 |

Much of that is a cheaper leader. With the new credit alone, the last row was 17,800; 120 ms; 170. So a flood that fills the leader's processor does cost its neighbours about one more sync.

`credit.Window` was not used. It goes by the quickest answer, and a card's quickest sync says little of its usual one. That is reasoned, not measured.

## A leader's stalled disk

Raft commits an entry once any majority has it, but with asynchronous writes the library hands over only entries that the local disk has. So a stall of the leader's card stopped the house, though both followers had saved.

| Option | |
|---|---|
| Hand over the lead at once | An election takes several syncs, and needs a guess of when a stall has begun. |
| Change the library's `applyUnstableEntries` | A fork, which would also apply changes of holders early. |
| Tell Raft that entries are stable before they are | Every reader of the log's end would have to ask which end is meant. |
| **Take committed entries from the writes that are under way** | One small file. Raft hands them over again later, and they are passed over. |

The ledger can now be ahead of the log. Each thing that relied on the opposite was gone through:

| What | Rule |
|---|---|
| Checkpoints | One is taken at once, and written when the log has reached it. Skipping it while the ledger is ahead could put it off for good, on a disk that is always last. Jobs keep their order, since a checkpoint also clears the spare area. |
| Copies, segments, a blind holder's base, backups and the removal of blobs | They follow checkpoints. |
| Answers for blobs | A restart keeps the blobs that its log has reserved. So holdings are told only once the log has reached the ledger that they describe. |
| Changes of holders | They wait for the leader's disk, and so does what follows them. Raft drops a second change until it has handed over the first. |
| Foretelling | It still needs the leader's own sync. An entry that the followers commit first is simply told as saved. |
| Memory | Past 8 MiB of unsynced entries the leader waits for its disk again. |
| Batches for the slower follower | While the ledger is ahead, both followers get each entry at once. |
| Giving up the lead | A disk that stalls for 2 s, or for most of the time, still loses it. Before, a fifth of the time was enough, and that election would now be the only delay. |

The simulator has three stories for this. `cards-stall` failed in 20 of 20 seeds before the change. These mutants are caught:

| Mutant | Seeds of 20 |
|---|---|
| A checkpoint does not wait for the log | 16 |
| The leader applies what no majority has | 10 |
| It answers for blobs at once | 17 |

The last is what the one-line prototype would have shipped: a large value that was saved on two disks, and after a restart on one.

**The list missed two things,** both because Raft's own count of what is applied now lags the ledger's. The first 500 seeds passed all the same.

- A former leader could checkpoint and trim entries that Raft had yet to hand over. Raft then panicked, and a sound holder retired its replica. The test of order found it, and so did 4 of the next 1,500 seeds. The log is now kept until Raft has read it.
- A leader that won again, while its disk still lacked its last term, could open the new one. Raft would then have dropped its first change of holders. This was found by reading, and a term now applies nothing ahead until Raft has handed over the earlier ones.

With both mended, 3,050 seeds passed: 1,500 of any story, and the rest of those that stall disks.

**A follower's stall was not free either.** It had seemed so at 30 events a second. At 5,000, answers took 204 to 232 ms just *after* each of four stalls.
The first guess was the follower's loop, applying a second of entries. In fact the leader took the holder's late answer for proof that it was too slow, and had the bridge rest for three reviews.
A holder that has stood still now gets one horizon to catch up before it sets the pace. The worst answer around a follower's stall fell to 124 ms in the next run.

## Refilling a holder

A replaced holder took 40 s for 128 MiB, and the Body survived no loss meanwhile. Each chunk of at most 1 MiB was a write of its own, which went to Pebble's journal, was flushed and was compacted.
That made 15 syncs for each MiB. The sender's window also took the slow answers for a queue on the link, and narrowed the chunks to 64 KiB.

Now the receiver answers up to 8 MiB of chunks before it has stored them, and those that wait share a write. No answer but the last ever promised anything, since a copy that carries on begins with a survey.
The store turns a large write of ascending new keys into a table, and has Pebble ingest it. The bytes are written once, with three syncs in turn for each table.
A second, tiny table carries the stamp and the tally, so a shortened MANIFEST is still found. A disk that is short of room, and a replica on a shared host, work as before.

Times are from the start of the new holder's process, of which 2 s go on making its store. These are single runs.

| Option | 128 MiB | The holder's memory | Written |
|---|---|---|---|
| A memtable of 16 MiB and a longer queue for the window, an earlier prototype | 8.9 s | 45 MiB more | |
| Ingesting, with no early answers or shared writes | 45 s | 80 MiB | 211 MiB |
| Ingesting, and 4 MiB answered early | 7.2 and 7.3 s | 72 MiB | 135 MiB |
| **The same with 8 MiB** | 5.7 s | 79 MiB | 135 MiB |

Ingesting gains nothing by itself, because the chunks are then too small for it. A table that stays open across chunks would need no memory at all. It was not built: every reader of the spare area would have had to know of keys that are not yet there.
Large values stay inside an ingested table until a compaction reaches it. The lab cannot limit a disk's bandwidth, so on a card of 20 MB/s the bytes add about 6 s, part of which overlaps the transfer.

## Sparing the card: not built

At 3 events a second each card syncs about 310,000 times a day, once for each event. An event that nobody waits for could share a sync up to 5 s later, which would be 17,280 a day.

| Where it waits | |
|---|---|
| In the listener | It would get its time and its place in the order up to 5 s late, so a history would be wrong. |
| In the disks, after it has been sent to them | A leader's crash would lose nothing, but it needs a new flag on appends and a message that ends the delay. |
| **In the leader, as entries that are closed and not yet proposed** | It is stamped, ordered and run at once. Nothing new is sent or stored. |

The last is the one to build. Nothing leaves the Body before it is saved, so safety needs no new rule. The work is in knowing who waits:

1. A broker's step may be held if its events are messages at QoS 0, and it has no orders for any listener. A runner's step may be held if it changes no timer, and emits nothing to an effect, an output or a stream that is followed.
2. Any other record proposes all that is held, in one write. So do a read that must be current, a new follower of a stream, a resignation, 5 s, and a quarter of a connection's credit.
   A read of a member's own copy, as by `query` or a tile, would have to ask the leader first, or be 5 s behind.
3. Everything that times a commit must start from the proposal: the tests for a wedged or deaf leader, the holders' pace, the windows of the broker and the runners, and the hub's credit above. The last needs word from the broker, which waits for version 6.
4. If the leader alone is lost, other hosts' listeners send their events again. Those must keep the times at which they came, as must the values in a history.
5. If a listener's host is lost with the leader, up to 5 s of messages are gone. The report of that must begin at the last saved step, and not at the loss. The simulator's MQTT model must check that interval.

Steps 2 to 5 each change a judgement of failure or of time, and a mistake in 4 or 5 is a wrong answer. That was too much to build safely beside the three changes above.
The gain also needs a particular home. In the house here, 45% of messages are at QoS 1 and a watchdog follows every Zigbee device, so by these rules none could wait. Nor could any while a client subscribes to `#`.
