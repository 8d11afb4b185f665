# The core's packages

**The core is packages with one job each, and `body` only wires them.** The parts share a `local.Member`, which holds facts and decides nothing.
No part holds the `body.Member`, and the linter (`depguard`, in `.golangci.yml`) says who may import whom.

## The problem

`body` was two types with 200 methods, in 5,792 lines without its tests. Every part could reach every other, so none could be read, tested or changed alone.

## The split

Commit `065eb26` made `bodytime`, `election`, `gateway`, `leader`, `line`, `local`, `msg`, `peers`, `query`, `reconfig`, `restart`, `timing` and `worker`, and left 1,317 lines in `body`.
The simulator's digests of seeds 1 to 2,000 were unchanged, which is the evidence that it moved code and changed no behaviour.

| Choice | Instead of | Why |
|---|---|---|
| One data-only `local.Member` | An interface for each part | The parts need much the same facts, so the interfaces would repeat each other. The price is that only convention keeps a part from writing to it. |
| *line* | *stream* | That already names a ledger's streams. |
| *seat*, `Books` | The field's words, such as replica id | They are in stored records, and in every package that was being changed. |

## Named durations

Counted as the constants of type `time.Duration` that `go/types` finds in the core's packages, at any scope and without tests. At `1453994` the core is
`admission`, `body`, `disk`, `flight`, `ident`, `ledger`, `planner`, `replica`, `runner`, `shape` and `wire`; at `1fb123c` it is all of `internal/core`.

| | In all | Where |
|---|---|---|
| `1453994` | 58 | `body` 47, `replica` 7, `runner` 4 |
| `1fb123c` | 102 | `timing` 79, `replica` 11, `liveness` 9, `runner` 3 |
| `43e5de9` | 104 | `timing` 79, `replica` 10, `liveness` 10, `runner` 3, `credit` 1, `lag` 1 |

So the durations were gathered, not reduced, and 23 are still outside `timing`. Part of the rise is a move: the detector's were in the transport and the client,
and an effect's lease in `edge`, which the first count leaves out. Relays, credit and blobs brought new ones. `timing/recovery_test.go` adds up those of a recovery.

## Words

The code uses the field's words. Older entries here use the ones that they replaced:

| Earlier | Now | Earlier | Now |
|---|---|---|---|
| seat, reseat | replica id, reconfigure | line, uplink, downlink | leader stream, its client and its server |
| Books, tip | `Metadata`, speculative state | copy, page, fill | snapshot, chunk, install |
| floor | vote guard | knock, porter | membership proof, prover |
| ear, pulse | detector, heartbeat | Life, premises | member run, resources |

`Books` did not become "state", because that already means a component's state all through `ledger`. *Tenure* and *roll call* stay, since programs
and settings name them. Stored names, such as JSON keys, did not change. The rename changed no digest in 150 seeds.

## Splitting the ledger

`ledger` had grown to 9,850 lines, which 33 packages imported. Commit `50ceabcf` made `graph` (534 lines), `view` (795), `record` (1,882), `judge` (3,286), `ledger` (3,214)
and `preview` (552). The simulator's digests of seeds 1 to 2,000 were again unchanged.

The move was made by a throwaway tool on `go/types`, from a list that gave each declaration its package. It reported every reference that pointed upward before anything moved,
which is what made one commit possible while other work went on.

| Choice | Instead of | Why |
|---|---|---|
| `Shelf` speaks of accounts, links and deploys | Exporting the old interface, which passed folders of keys | The judge would have fixed the layout of the store. |
| The methods that edit a `View` are functions of `judge` | Keeping them on `View` | They are verdicts, and need `record`. `view` is now only read. |
| `Ledger` and `Speculative` implement `Shelf` through small wrappers | Exported methods | Nobody but the judge should add a chunk. |

The price is that about 30 of the judge's helpers are now exported for `ledger` and `preview`.

## Splitting the leader

`Leader` had 198 methods, and each could reach every field, stream and peer. A test of the choice of holders needed a running replica. `runner` had passed the 5,500 lines that a package of the core may have.

| Package | Lines before | Lines after | Holds |
|---|---|---|---|
| `leader` | 4,657 | 3,476 | Proposing, feeds, plans and resigning. `Leader` has 146 methods. |
| `holders`, which takes in `reconfig` | 183 | 842 | Fitness, absences, stand-ins and the next change of holders |
| `limits` | | 956 | The bounds on storage and errors, pauses, and the pace of paths and holders |
| `runner` | 5,616 | 5,282 | One member's components |
| `briefing` | | 369 | What the leader tells a runner: its start, and the answers to its questions |

`holders` and `limits` take facts and return decisions, which the leader appends or sends. `depguard` lists all that either may import.

The simulator's digests of seeds 1 to 2,000 were unchanged by commits `63055d2b`, `ff536d19` and `52beef2a`. Other work landed between those, so the comparison applied only these three to the tree before the first.
The same two trees ran `bodylab bench --seed 1 --losses 0 --cores 2 --duration 10s` six times each, interleaved, on a busy machine. The servers' CPU for each input had a median of 96 µs before (87 to 139) and 93 µs after (82 to 106).
That shows no change, but could hide one of several percent. A test checks that gathering the facts allocates nothing.

| Choice | Instead of | Why |
|---|---|---|
| `holders.Facts` is copied into reused slices, only when a review is due | An interface that the leader implements | An interface would hold the leader under another name, and tests would need a fake one. |
| `limits.Disk` is gathered when a hello or a leader stream changes it | Gathering it in each poll | The limit is checked in every poll. The price is three places that must call `noteDisks`. |
| `limits.Storage` reads the ledgers that it is shown | Copying their sizes into facts | A copy grows with the program, and most of it matters only when the Body is full. A test makes a ledger in memory, without a replica. |
| `limits.Pace` is given a function for the size of a stretch of the log | Sizes among the facts | Only the chase knows which stretches it needs. |
| The leader still decides how much log to keep, and when a change may open an epoch | Moving those to `holders` | They depend on the replica's log and on the plans. |
| `runner` imports `briefing`, and reads the start itself | A package with both ends of the encoding | The runner builds its units as it reads, so that would need a second form of every start. |

These alternatives were weighed, not built.
