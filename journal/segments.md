# A holder that commits wait for gets its backlog last

**Decision.** From version 6, the snapshot for a follower that commits need leaves out the *segments*: the runs of stored values that it has never had.
It acknowledges entries as soon as it has the state, and fetches the segments afterwards from any replica. Until then it is no copy of them.
After a sleep of 120 s, the last plan came in 1.8 s where it had taken 4.0. **Alone, that met no target, and made more recoveries late.**
Together with [the budget for drains](budget.md), one run had no violation, but [that did not repeat](#on-a-machine-of-its-own). Outputs resume sooner than without either, and more new values are late.

## The problem

After [backlogs were handed over by number](backlogs.md), a holder that commits needed still had to receive the whole backlog, as log or as a snapshot, before it could acknowledge anything.
A reference Body has 0.36 MB of state, and gains about 0.2 MB of backlog for each second that its display sleeps. So the time of a return grew with the absence.

A prototype had simply left all waiting values out. It showed the gain, and lost values.

## The rule, and its checker

A majority of the holders' disks must be able to give each saved value that still waits. In a change of holders, the old ones answer for that until it ends.

The checker came first (`sim/copies.go`). Four times a simulated second it applies each disk's log to a copy of its checkpoint, and tries to read every waiting value. It asks no replica what it has.
The stories `needed-returns` and `needed-returns-5` bring holders back to large backlogs, hold their bulk up once they count, and then kill, wipe or replace another.

| Broken build | Seeds in which the checker reports it |
|---|---|
| The prototype | 4 of 30. In 11 more, a replica first read a value that it lacked. |
| A thin snapshot takes from a holder what it had | 6 of 30 |
| A holder without its segments counts as a copy | 4 of 30 |

The last was missed at first, for two reasons. The story piled its values up within a second, so a stream had one stored chunk and nothing to leave out. And the checker took an heir with no state for a spoilt disk, which it excuses.

## Where segments lie

Only the last of these was built. The others were ruled out by argument.

| Option | Verdict |
|---|---|
| A record seals waiting values into a [blob](blobs.md) | Custody, backups and recovery would come for free. But each backlog would cross the network and be written twice, in every absence, and a leader's reads would become waits |
| Files of their own, sealed at each checkpoint | A second store, with its own faults, room and formats, for rows that never change anyway |
| The sender notes how far each stream had come at each checkpoint, and leaves out what came after the follower's log | Checkpoints are some 4 MiB of log apart, so a return would still cost several times the state |
| **The rows stay where they are. The follower says how far each stream has come, and a view of the checkpoint hides the later rows** | Chosen. Nothing is written or sent unless a holder returns, and backups keep their form |

## What keeps it safe

- **A snapshot takes nothing from a disk.** An acknowledged entry makes a disk a copy of its values, even if it is unapplied. So the offer says where the leader's terms ended, and the follower applies all of its log that is committed before it answers. It moves all that it has had into the snapshot [itself](#what-the-follower-had), and refuses that if the log has grown since.
  If the missed log is smaller than that snapshot, the leader sends the log after all, and the follower keeps its own rows.
- **A replica that lacks segments does not run the Body.** It may have the only log that can win, so it fetches without a leader, and [passes that log on](bugs/fetches-fill-disk.md#no-leader-without-room). Asks and answers say what is committed, since the source may have yet to apply the values, or may have let them go.
- **Segments are asked for by number,** since each replica cuts its own chunks. Values that a plan has forwarded are asked for under both their names.
- **It reports them as it would missing blobs.** So it is unfit, `status` counts no loss as survivable, and no change of holders begins or ends on its strength. A change now waits for those reports whenever values wait.
- **It gives no backup and no finding until it is whole.** `recover` refuses while another survivor may have the values. Told to go without, it reports how many are lost.
- **Applying never reads a segment.** A deploy did, so [thin copies now wait for version 7](bugs/deploy-damages-thin-holder.md). A stream's last chunk always travels, and so do effects' outboxes, from which doubts are copied.
- **A segment stays listed until a checkpoint shows that nobody needs it,** since a restart goes back to the last.

Snapshots stay whole for a replica without state or without room for the backlog, during a change of holders, and in a Body with a remote holder, since a blind one cannot supply values.
For that reason a blind holder is not first seated beside one that lacks segments, or that is away while values wait.
They also stay whole while no commit needs the follower. A copy or a replay that is under way turns thin once one does.

## What it gains

    bodylab fleet --seed 389948295 --bodies 60 --full 60 --processes 7 --tick 100ms --threads 4 --warm-up 4s --calm 3s --closing 15s --scenario sleep --duration 120s --dir /dev/shm

The builds took turns on four cores of a 32-vCPU VM that others kept busy. *Before* is `538288f1` and *after* is `9c25a8ed`, both without the budget. Semicolons separate runs, and the second of each at 120 s was on the disk.
*Any* is when the last output delivered anything, *new* is the slowest new value, and *unserved* is for healthy Bodies in the 15 s after the wake. No run lost a value.

| | Late | Any, s | New, s | Unserved, % |
|---|---|---|---|---|
| 40 s, before | 0; 0; 0 | 1.3; 1.7; 1.2 | 3.7; 3.6; 3.7 | 4.7; 0.2; 0.3 |
| After | 0; 0; 0 | 2.2; 1.6; 2.0 | 3.5; 3.4; 3.6 | 2.2; 0.0; 3.2 |
| 120 s, before | 11; 4; 8 | 4.8; 5.7; 5.3 | 9.0; 14.2; 8.0 | 15; 8; 10 |
| After | 16; 12; 16 | 5.0; 4.2; 4.4 | 7.6; 7.4; 8.8 | 21; 14; 21 |
| 120 s, `78752a64`, which has the budget | 0 | 1.8 | 4.5 | 3.0 |
| That build with thin snapshots turned off | 4 | 5.4 | 8.4 | 2.6 |

The run on the disk also had 14 late replacements of a holder before, and none after. An earlier pair at 120 s, on `1a0b75b9` and a first draft, had 5 late recoveries and 17 late replacements against none, and 7.2 s against 3.4 for any value.

The hosts' logs show the step that this change is about. From the first election to the last plan of the 19 Bodies that needed the sleeper took 1.5 s after 40 s and 4.0 after 120 before, and 1.3 and 1.8 after (one run each, and 1.8 again on the disk).
What follows the plan still grows with the absence, since 17 million values must be delivered on four cores. We had expected the late recoveries to go with the wait, and they rose.
Probably all drains now begin at once and end together, where the wait used to stagger them, but we have not traced that. In the run with the budget no segment was fetched at all, since each had been read by then.
At 40 s there is no gain, and two runs of three were slower to their last first value. A sleep of 1,200 s has not been run.

### On a machine of its own

The same command ran on four cores of a 32-vCPU AMD EPYC VM, beside seven other fleets, with files in memory. *Before* is `1a0b75b9`, and *after* is `d9a316ae`, which also has the budget.
The VM's host disturbed the first turn of each. [The budget's entry](budget.md#on-a-machine-of-its-own) has the method, and the sleeps of 40 s. No run lost a value.

| 120 s | Late | Late replacements of a holder | Any, s | New, s | Unserved, % |
|---|---|---|---|---|---|
| Before | 8; 9; 3 | 14; 16; 9 | 7.0; 7.3; 6.8 | 11.3; 10.5; 9.4 | 37; 30; 10 |
| After | **14; 13; 12** | 5; 0; 0 | 4.8; 5.6; 3.5 | 13.3; 8.5; 8.2 | 41; 20; 15 |

So outputs resume about 2 s sooner, and holders are mostly replaced in time. But **more recoveries are late,** and no run met the target of 3 s for any value or that of 1% unserved.

## What went wrong on the way

| Seen | Cause |
|---|---|
| A replica never became fit, in four older tests | Its connection was renewed while an offer waited for its answer, and the leader waited for ever. Such an offer is now refused |
| The leader chose the log, and sent the snapshot all the same | After a failed snapshot Raft starts from what it knows to match, which in a new term is nothing. It is now told what the follower has applied |
| A follower took in values that had been read 0.2 s before | It ended its wait with news of commits that was 2 s old. The leader now tells it at once when a forwarded backlog is gone |

## What the follower had

At first that part stayed in the snapshot. A holder that had replayed a quarter of a backlog over a slow link was then sent that quarter again, and a save waited over 4 s for it.
Now the leader leaves it out too. Once the last page is in, the follower supplies those values from its own state, as it would to another replica, and only then shows the snapshot to Raft. If it cannot, it refuses the snapshot.

A follower that lacks segments itself, or disagrees with the leader, is sent its part as before. The choice between log and snapshot still counts that part, since the follower must write it.
Leaving the rows in place would spare that write, but the switch of areas is what makes a snapshot atomic. That was only argued.

`TestAThinCopyLeavesOutWhatWasJustReplayed` was marked to fail. 500 seeds of `needed-returns` pass, and 60 of the story with five holders.
The checker reports a follower that skips the move in only 1 of 30, so `TestAThinCopyNeitherSendsNorTakesWhatItsHolderHad` compares its disk before and after. That fails without the move.

## What is left

- On a host with many Bodies, fetching waits for the drain, for up to 6 s. If the third holder's disk is gone for good, the values have one copy for that much longer.
- Fetched chunks get their offsets by proportion, so on that replica the size of a partly read backlog is approximate.
- One ask is under way at a time, with at most 1 MiB, so a far link fetches more slowly than it would copy.
- A Body with a remote holder gains nothing.

**Tests.** `TestSegmentsReadAlikeWhoeverSuppliedThem` compares replicas that are copied, filled, restarted and deployed to at random. `sim/segments_test.go` scripts each rule.
On real hosts, `TestABacklogOutlivesALeaderThatIsLostJustAfterAReturn` and its neighbours lose the leader, take a backup and recover while 20 MB are lacking.
