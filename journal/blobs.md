# Blobs

**A value of over 320 KiB is stored beside the log under its SHA-256, and the log holds only a name.** Members pull its pieces from
whoever has them. The leader reserves the name, and lets the record in once a majority of holders has synced the bytes.
This replaced [parcels](large-values.md) in `11f9ca8`; they are whole in its parent.

## The problem

Parcels kept the bytes in the leader's log, and three things followed that no window could cure.

- Progress belonged to one line, so a new leader began every value again, and a new plan threw away a large step.
- Every byte left the leader once for each replica. 16 MiB to two followers at 20 Mbit/s takes 13 s, so with a leader lost every 6 s none arrived.
- A replica that lacked a piece got the entry whole, ahead of plans. So did every effect result and program.

| Story, seeds that failed | Parcels | Blobs, as first run |
|---|---|---|
| `large-values-20` | 10 of 10 | 0 of 10 |
| `large-values-80` | 8 of 10 | 0 of 10 |
| `large-values-steady` | 1 of 10 | 0 of 10 |
| `large-values-return` | 3 of 40 | 0 of 10 |
| `large-values-result` | 14 of 40 | 0 of 10 |
| `large-values-deploy` | 7 of 40 | 0 of 10 |

The earlier journal turned this design down because "restarts, catch-up, copies, backups and trimming would each need a second path".
They needed one between them: a holder fetches whatever its ledger names and it lacks, however the ledger came to name it.
It is not less code, though. The switch removed 1,400 lines of product and added 3,600, where 900 had been expected.

## Decisions

The other options here were ruled out by argument, unless a figure is given.

**How a row names a blob.** A magic prefix would need an escape for values that begin with it, and so a scan of every step. A flag on the
chunk would need a second form for state, doubts and results. A `Ref` is a field whose length is a byte longer than it need be. Everything that
counts or skips values is unchanged, no runner writes one, and the gateway rewrites a client's. Stored state and programs never began with
a zero, so there a zero marks it. Nothing of format 1 is converted, and so there is no migration for a power cut to interrupt.

**The blob is the long text, not the value.** A `Ref` carries up to 16 KiB from around it. A frame that gains a timestamp on each host keeps its
name, so it crosses once, and a step that is made again under a new plan names the same blob even if its stamp differs. The cut needs no
type: it takes the first length that spans nearly all of the value, and a wrong guess only loses the sharing. Content-defined chunks would
share more, for a count of uses on every chunk.

**The runner never sees a name.** The worker fetches before it feeds, and hashes after the step is made. That costs a hash of each value that is
only passed on, about what the search for quotes did, and leaves the runner without any notion of blobs. The leader lets such a step in at
once, because the values that it consumes keep their blobs alive until that very record.

**Files, not the state store.** The store wrote each value about five times and held several copies. A file is written once and freed at once.
A checksum of each piece follows the bytes, which tells an unfinished file's progress after a restart and finds damage piece by piece.

**A reservation in the log, not a promise to the leader.** A promise would save a commit, but a holder that restarts forgets it, and must then keep
every file until it can prove that no entry will name one. A reservation is judged state: it pins, it takes quota, and a new leader
finds it there. Holders answer by its number, so an answer is never about an earlier life of the same hash.

**Any member serves, rarest first.** A chain in a fixed order uses each uplink once, but goes at its slowest link. Pulling in order from the maker
sends everything three times. Each puller starts at its own part of the blob, and asks a peer first for what nobody else has.

## What was wrong on the way

Real hosts are five processes in network namespaces, each with a `tbf` link both ways (`scripts/full-links`). These are single runs on a shared machine, where the link sets the time.

| Seen | Cause | Change, and what it gave |
|---|---|---|
| `large-values` missed 5 s in 2 seeds of 100, and `-uneven` in 4 | A window that had grown on a fast link asked for 6 s of a thin one, and asks cannot be called back | The server holds asks while its lane is full, and refuses those that wait 100 ms. 0 of 200 each, together with quicker elections. |
| That hold did nothing | It read the lane's length, which lags within a round | It counts what it has handed over. |
| A window grew to 64 pieces at 20 Mbit/s | A refusal came quickly, so it counted as a good answer | A refusal narrows it. |
| The maker sent 1.7 times each value | A puller that had finished its part ran into the next one's, in step with it | The maker says what it has given out, and pullers start again in the middle of a gap: 1.4 times. |
| 20 Mbit/s: pieces flowed at 90% of the link, but values got 26% | A sender's window of 8 MiB held one value, so the links idled between two | One large value no longer fills the window. |
| 20 Mbit/s: the first value arrived after 94 s | With two values pending, the session stopped reading, and the same client's reader never attached | A large batch weighs little once it has had its turn. 80 Mbit/s went from 55% to 65%, together with fetching a second value ahead. |
| 20 Mbit/s: the third value arrived after 109 s | The client left its host 150 ms into each election, and sent 32 MiB again over the full link | A client with large values stays until its host gives up. |
| Values of 64 KiB: 6 MiB/s, against 25 with parcels | Two syncs and a commit for each, and the next step carried it in the log anyway | One threshold of 320 KiB for everything: 29 MiB/s. |
| 48 outputs of 16 MiB, placed at once, took their host to 2.1 GiB | Every feed could always fetch one value | All readers take turns: 0.6 GiB, against 1.0 with parcels. |
| A flood of tiny blobs drained at 30 a second, and missed 5 s | A name's credit came back only when its value was consumed | It comes back when the fetch begins. |
| The simulator ran for minutes with pieces of 8 bytes | Each round looked at every ask of every blob | A source is looked at again only when something has changed. |
| `large-values-state-stall` never ended | It clogged the state store with large values, which no longer go there | It keeps its values in the log. |

We blamed the swarm for the two stalls at 20 Mbit/s. A trace of every piece showed it at full speed throughout; both were in the client's connection,
which the simulator's senders did not have.

## Results

[The figures on slow links](../docs/scaling.md#large-values) count from the first send to the last arrival. At 20 Mbit/s each holder received 205 MiB for
192 MiB of values, through 22 lost leaders, so nothing was sent twice. With parcels, between separate machines at 40 Mbit/s, only 2 of 12 values of
1 to 4 MiB had arrived after a minute.

On loopback, against `1453994`, on the same four cores of a busy machine. The CPU and the bytes are firmer than the times, and other changes lie between the two.

| One run each | `1453994` | Blobs |
|---|---|---|
| `bench --shape large-values`: median, 99th percentile | 24.8, 672 ms | 4.8, 69 ms |
| CPU and bytes written for each input | 548 µs, 122 kB | 256 µs, 13 kB |
| Largest host | 473 MiB | 161 MiB |
| `scale --scenario values`, 128 MiB in values of 1 MiB: rate, CPU | 34 MiB/s, 7.6 s | 71 MiB/s, 4.1 s |
| Small values beside them: median, slowest | 15, 63 ms | 37, 84 ms |
| In values of 16 MiB | 44 MiB/s, 7.5 s | 68 MiB/s, 3.7 s |
| Largest host, with the leader killed among those | 773 MiB | 356 MiB |

The commit before the switch gave 23 MiB/s and 39 ms for values of 1 MiB, so the small values' longer wait did not come with blobs.

Two mutants guard the rules, both in `large-values-heirs`, which looks at the disks: letting a record in early is caught by 20 seeds of 20, and
letting old holders go without their blobs by 2.

## A value that is never the same twice

A kind that encrypts makes other bytes each time, so each plan gave its value a new name. With a plan every second and three seconds to cross a link, it was not saved within 20 s in any of 10 seeds.

A member now keeps such a call's result as a *keepsake*, by the program, the value's number and its hash, and its next runner repeats that in place of the call. All 10 seeds pass.
It costs a copy of each large result of a custom kind until that has landed, and 32 MiB at most. We first also required the same time, which never matched: a custom kind sees the present.

A maker with state was left out at first. Its keepsake now also has what the call stored, and a hash of what it loaded. It is repeated only if that is the same again, since an earlier call may have drawn otherwise this time.
`TestSuchAValueIsSavedIfItsMakerHasState` failed before, and `TestALargeCallIsRepeatedOnlyOnTheStateThatItSaw` guards the rule.

A call that read the time, or whose component has timers, was left out for longer. Repeating it could make the component's time go back, if another call had been saved in between.
Such a call is now kept if it was the first of its errand, and followed only saved ones. It is repeated only from the same version of the component's account, which proves that nothing came between.
It must also be under ten minutes old, with no deploy and no step of the Body's time since. That covers the calls of timers too.

Small calls just before a large one would share its step, and be lost with it at each plan, so it would never be first. The keepsake then only marks that call, and [the next runner makes it first](continued-plans.md#work-that-outlives-its-runner).
That costs one more call. `TestSuchAValueIsSavedIfItsMakerReadsTheTime` and `TestSuchAValueIsSavedIfATimerMakesItAfterASmallCall` failed before,
and `TestALargeCallThatReadTheTimeIsRepeatedOnlyIfNothingCameBetween` guards the rule.

Two others were argued and not built. Putting plans off while a value travels cannot apply to a loss. Letting the leader carry a step into the next epoch would cover state too, but it ends with the leader, and weakens the seal of a plan.

## What is left

- A component that has made a new blob stands still until that is saved: three round trips and two syncs, where a parcel took about half of that.
- A value that differs throughout each time that it is made starts again when its maker's host restarts, or the maker moves to a host that has not made it yet. Moving to and fro does no harm (`TestSuchAValueIsSavedThoughItsMakerKeepsMoving`).
  `TestSuchAValueIsSavedThoughItsMakersHostKeepsRestarting` is marked to fail. A fix would write each keepsake to disk, which a member without `storage` does not offer, and none was tried.
  One that depends on the time also starts again after ten minutes, which 16 MiB need only on a link of under 0.22 Mbit/s.
- A client [carries on after a broken connection](bugs/large-value-starts-again.md), but sends a value from its start to another host.
- Large values of format 1 that still wait in a backlog or as state reach their readers whole, on the line. So do a program's outline, and one call's many small keys, though those are [folded](bugs/small-keys-travel-whole.md).
- The maker's link still carries about 1.4 times each value.

## What a user sees

A value, key of state, failed value, effect result or program of over 320 KiB is a *blob*: a file named by its hash, of which the log holds only the name.
It is saved once a majority of holders has synced it. Members pull it in pieces of 64 KiB from any others that have some, at the pace of each link, and
plans and small values overtake the pieces. No piece is lost with a leader, a plan or a restart.

- A value that is passed on, even with up to 16 KiB of other fields changed, does not travel to the holders again.
- A component that has made something large waits until a majority has it, with those after it on the same host. The rest go on.
- A holder that has been away fetches what it lacks in the background; `status` shows how much. Its Bodies take turns for the memory. An old holder leaves only once a majority of the new ones has every blob.
- A backup includes the blobs. A Body recovered from one holder's folder reports in `errors` any that had not reached it.
- A host reads two of the largest values from a Body's clients at a time. Others wait, within their timeout. One that has
  its turn and sends nothing for 10 s loses its connection, and one that is merely slow holds the others up for a minute at most.
  A line that gets no turn in its timeout is refused, or with `sender` ends its stream as `busy`. A Body without a majority keeps no other waiting.
- If its connection breaks, the Go client or the command carries on with a large value from where it was. A send starts again only at another host, or after 30 s away. An HTTP request always starts again.
