# etcd's Raft, without its clock

**Consensus is etcd's Raft, never ticked: members announce whether they lead, and decide when to campaign.**
Held pre-votes and campaigns in order of seat were replaced by [an agreed successor](recovery.md), and the limit at the end by [relays](tunnels.md).

## The problem

A Body needs consensus among three or five hosts that come and go every few minutes, hundreds of
Bodies must idle in one process at no cost, and losing the leader should take about 100 ms.

## Which protocol

| Option | Why not |
|---|---|
| Our own Viewstamped Replication or Multi-Paxos | reconfiguration is where home-grown protocols fork, and we reconfigure all day |
| hashicorp/raft | goroutines and timers per group; cannot be simulated from a seed |
| Dragonboat | brings its own storage and transport; quiescing is marked experimental |
| `go.etcd.io/raft/v3`, `RawNode` | **chosen**: a pure state machine with learners, joint consensus and asynchronous writes |

Its price is allocation: 125 for one unbatched commit across three replicas. So an entry carries a
whole round of records.

## Who decides to hold an election

| Option | Figures |
|---|---|
| Ticks, default timers | etcd recovers in 1.3 s; 1,000 idle groups cost 13 to 34% of a core |
| Ticks, tight timers | 0.26 s, with timeouts far below Wi-Fi's tail |
| Ticks, quiesced when idle, `ForgetLeader` on wake | an unticked follower's lease never expires, so waking must be perfect |
| No ticks; members announce whether they lead | **chosen** |

The last turned out simpler than the third, not just faster. `CheckQuorum` is off, so Raft has no
lease to forget. The lease is one line: while a live peer says that it leads, pre-votes are held
back. A held pre-vote is stepped the moment the leader is lost, which covers the candidate that
noticed a few milliseconds sooner. Holders campaign in order of seat; one that rejects a candidate
for a short log campaigns at once. The library's one source of randomness is its election timeout,
so never reaching it also makes the core deterministic.

A leader resigns by stepping a message with a higher term. That replaced leadership transfer, which
drops proposals while it runs and needs ticks to time out. A hand-over costs one round trip more.

## The library's traps

| Trap | What we do |
|---|---|
| Entries survive a crash without their commit index | one metadata record goes with every write |
| Applied index above the stored commit | commit is raised to the checkpoint on load |
| A second configuration change is silently blanked | one at a time, and the next only after a barrier |
| A bad change panics at every replay | the ledger judges the change; Raft gets only the difference it accepted |
| The joint state lingers after the leader dies | a barrier follows every change before anything depends on it |
| Removing the leader nominates nobody | a leader outside the new voters resigns while still joint |
| A snapshot that omits its receiver is ignored | every copy starts from a fresh checkpoint |
| A removed node is never told | former members get a view that says so |
| A leader with a stuck disk keeps its followers | a write older than 2 s makes a replica absent, and a leader resign |
| A follower with an older log panics, or worse does not | marks and the restart check (`disk-rules.md`); the panic also retires the seat |

## Left as it is

If the only holder that can reach a majority has a shorter log than the others, nobody can win
until a link returns. That is Raft's known limit under partial connectivity. Tunnels have since removed it, because the others reach each other through that holder:
`TestHoldersElectThroughAHubWithTheShortestLog` has a new plan within 5 s in each of 40 seeds.
