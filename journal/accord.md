# Holders that differ

**A replica that rejects a committed record stops, and is refilled only once a majority has upheld the leader. A record in the log switches a Body's rules.**

## The problem

Raft keeps the logs alike, and the states are alike only if the ledger depends on nothing else. Four things broke that: [a count that old checkpoints lacked](bugs/upgrade-splits-the-holders.md),
[a lazy index](bugs/election-reads-old-layouts.md), [a cache](bugs/rollback-misroutes-sender.md) and [expiry by each replica](bugs/keep-raised-wedges-output.md).
Each was small. What made them lose data is that a rejected record was only logged, so a wrong holder went on to lead.

## Changing the rules

A fix to the judge changes verdicts, and a replica may replay a record that another has had in its checkpoint since before the upgrade. So the binary's version cannot decide how a record is judged.
The first leader of format 3 appends a rules record, and each changed verdict asks `View.Mended`. The price is that the old faults stay in the code, for records before it.
A later change [says in its own record that it applies](bugs/same-protocol-other-rules.md), and stored logs guard that.

## Noticing

A leader proposes only what it has accepted, so one rejected record proves a difference. To show one that has changed no verdict yet, each plan carries a sum of the leader's state, and so does
a barrier in each busy minute. The sum lists its fields one by one: a sum of the JSON would change when a later version adds a field, and every replica would then reject the old plans in its log.

The replica applies nothing more and writes no checkpoint. So the fact needs no place on disk, since a restart judges the same entry again, and a difference that was only in memory is mended by one.
To the rest of the member it looks like a new holder that has no state yet, which was already unable to lead, serve a runner or write a backup.

## Who is right

| Option | Why it lost, or won |
|---|---|
| The leader | One wrong holder would erase two sound ones. |
| Whoever a majority of logs follows | A follower acknowledges an entry before it applies it, so it would help to replace a sound holder just before it disagreed itself. |
| **A majority that has applied the entry** | Each has then computed the same. |
| Always stop | One bad memory chip would stop a Body that can spare the holder. |

Until it is overruled, a dissenting holder does not count toward a majority, and the leader sends no snapshot, since a copy of its state is no second opinion. One against one, with the third asleep, therefore stops the Body until that one wakes.

At first a holder upheld the entry that was in dispute. In 1 of 400 seeds of `outvoted-leader`, a holder agreed about that old entry and disagreed about the next, by when the other had been given up.
What replaces the dissenter is the leader's present state, so the majority must now have applied a plan of that leader's too.

## Bodies that were split already

There a majority is no guide: after the upgrade from format 1, usually only the leader of the day accepted steps. But a ledger that rejected records has fallen behind. So before the rules record the leader appends nothing, and
each holder announces its sum and five counts at the end of the log.

- If all sums agree, the Body goes on.
- If one state reaches all others in every count, its holder takes the lead, and the rules record says that it overrules. The others keep voting, and are refilled one at a time. `errors` gets an entry, since what their runners saved cannot be found again.
- If each lacks something, the Body stops with every disk kept, and the owner picks one with `recover`, which holds the effects.

The leader waits even for a holder that the last plan has away. The first host to be stopped for an upgrade is recorded as away by the others, and is often the leader with the right state.

The counts are totals, not a cursor for each connection, which would not fit a greeting. Every state is a true computation over the same sends, so choosing one that is behind on one connection costs repeats there, which the Body had been making already.

## What it cost

An upgrade stops every host, and from format 2 waits for every holder or a `vouch`. The sums were not timed by themselves; [all the fixes together](figures.md#what-the-fixes-cost-at-fa5924f) cost hosts about a tenth more CPU.

## What is left

- Two holders with the same wrong state outvote a sound one, whose host then [keeps its copy](bugs/holders-differ-unnoticed.md).
- The sum does not cover the bytes of the state, which are [compared a stretch at a time](bugs/holders-differ-unnoticed.md).
