# One log per Body, for plans and values alike

**One Raft log holds a Body's plans and its values, so a plan's position seals the epoch before it.**
Only the bytes of large values have since moved [beside it](blobs.md).

## The problem

A plan change has to *seal* the epoch before it: once components have moved, nothing that their
old host emits may count, and the new host must start from exactly what did count. Every system
whose fencing we read about got this wrong at least once where the seal and the data lived in
different places (Kafka's producer epochs, BookKeeper's deleted-ledger bug, etcd's locks).

## Options

| Option | Seal | Cost | Verdict |
|---|---|---|---|
| A fleet master that hands out plans | the master's | a home cannot depend on a machine outside it | out |
| A control log; producers write values straight to the holders | a protocol of its own: fence a quorum, find the tail of each stream, agree on a consistent cut across streams | one hop fewer; three more protocols to get right | not built |
| A log per connection, as JetStream has a stream per step | per stream | measured on NATS at 5,000 inputs/s: p99 274 ms with 8 hops, 0.69 cores idle for 500 streams | out |
| One Raft log per Body | the plan record's position | every crossing value goes through the leader | **chosen** |

With one log the fence is one comparison in `ledger.applyStep`, made by every replica at the same
position. The control-only log stays unbuilt because the leader has not been the limit: one Body
peaks far above the 5,000 inputs a second that it is meant for (`docs/performance.md`).

## What building it changed

- **The judge runs twice on the leader.** The first sketch had the leader keep a few counters for
  the unsaved end of its log. That breaks as soon as a sender is reopened between two sends: the
  counters accept what the log later rejects, a ghost value is passed on, and a step built on it is
  then accepted against a *different* value with the same number. So the tip is a full copy of the
  `Books`, and every record goes through it. If the two ever disagree, the rejected record voids
  the epoch on all replicas.
- **A rejection is an answer too.** "Your sender is closed" or "your readings are lost from 41 on"
  may rest on records that are never saved, or come from a leader that was deposed. The leader
  appends a barrier and answers when that is saved.
- **No retransmission below the gateway.** The design had runners resend steps. A connection that
  breaks is rare, and a replan takes milliseconds, so a broken line simply ends the epoch. That
  removed acknowledgements, resend timers and duplicate handling from four message flows.
- **Caches do not outlive an epoch.** Keeping them needs versions that tell "my unsaved step 11"
  from "another host's step 11". Holders read their own disk, and other members get small states
  with their start, so a cold cache costs little. A Runner therefore has no undo at all.
- **Edges are ordinary components.** An input is a pass-through from an inbox, an output a
  pass-through to an outbox; a source is a sender and an effect a reader, each named by a tenure
  that the plan grants. The runner knows nothing of any of them. The cheaper alternative was to
  let the leader write a sent value straight onto the input's port and deliver straight from the
  last component. It saves two round trips, but then an input that "needs a sensor" and an output
  that "needs a display" would never touch those hosts, and the host named in a delivery would be
  fiction.
