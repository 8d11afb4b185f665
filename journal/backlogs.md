# A plan hands an output its backlog by number

**Decision.** From version 6, the plan that gives an `output` or `display` a host also takes the step for all that waits for it. No such value travels or enters the log again.
On a host with many Bodies, a returned replica that commits need syncs at once and applies after the drain. Other copies, and inspections, wait for the drain too.
Late recoveries ended at 15 Bodies a core. **Healthy Bodies still miss up to 15% of their inputs meanwhile, against a target of 1%,** and 18 Bodies a core still have late ones.

## The problem

[Three rounds of tuning priorities](returns.md) had left one recovery in 14 late. The cause was the backlog, and not the missed log.
In [the reproducer](bugs/crowded-hosts.md), the sleeper is the only display of 31 Bodies of 60, so 4.9 million values wait for it. With other displays, the same build recovered in 2.0 s, even after 120 s.

Each value went to the display's host and back, entered every log again, and was often checkpointed again. The ten seconds after the wake wrote 1.8 GB, against 0.55 in the calm.
Checkpoints rose from 0.7 to 4.6 core-seconds, and the log's store from 1.4 to 3.9. A holder that commits waited for first had to take in the whole backlog.
A Body's state has 0.36 MB and its backlog 6 to 9, which is why sending a snapshot in place of the log (`450bb08e`) had failed.

Random churn seldom draws this fault, so it is now `bodylab fleet --scenario sleep`.

## The prototypes

These were switches in `3b4e5495`, on four cores of a busy VM, where equal runs differ by a third. Semicolons separate runs.
*New* is the slowest new value, *any* is when the last output delivered anything, and *unserved* is for healthy Bodies in the 15 s after the wake.

| Option | Late, of 37 | New, s | Any, s | Unserved, % |
|---|---|---|---|---|
| None | 12; 15; 14 | 9.9; 12.1; 13.6 | 6.2; 8.7; 6.6 | 53; 50 |
| A snapshot for a needed holder | 14 | 13.3 | 8.3 | 43 |
| Flat: no classes, rests or waits in the scheduler | 13 | 14.6 | 7.2 | 34 |
| Two Bodies of a host drain at once | 13 | 13.0 | 6.2 | 26 |
| Lazy: unneeded snapshots wait for the drain | 15 | 11.1 | 7.7 | 35 |
| Defer: a follower that catches up applies 2 s later | 14 | 9.8 | 8.2 | 14 |
| Thin: snapshots leave out the backlog | 17; 13 | 13.2; 8.0 | 9.4; 4.4 | 68; 29 |
| Elastic: one budget for drains and copies, by the host's queue | 17; 17 | 25.6; 15.3 | 5.8; 3.9 | 19; 3 |
| Cap: refuse inputs while 25,000 wait | 0 | 4.7 | 3.1 | 13 |
| Alias: placeholders go through the runner | 4 | 7.9 | 6.8 | 7 |
| Forward: the plan takes the step | 3; 0 | 6.3; 4.9 | 5.6; 4.8 | 10; 5 |
| Forward, lazy | 0 | 4.2 | 3.8 | 8 |
| **Forward, lazy, defer** | 0; 0 | 4.1; 4.6 | 3.9; 4.2 | 2; 9 |
| Those, and elastic | 17 | 8.3 | 1.8 | 0.4 |
| Forward, thin | 0 | 4.6 | 4.1 | 19 |
| Those, and elastic; and flat too | 16; 17 | 10.2; 19.7 | 2.9; 6.7 | 9; 51 |
| Forward, thin, lazy | 0; 0 | 3.3; 4.4 | 2.7; 4.1 | 11; 8 |
| Those, and flat | 0 | 3.5 | 3.0 | 6 |
| Forward, thin, lazy, elastic | 17; 17 | 7.3; 6.6 | 1.3; 1.4 | 0.8; 0.9 |
| Those four, flat; with larger budgets, twice | 17; 14; 17 | 7.5; 7.3; 8.4 | 2.2; 1.6; 2.9 | 2; 2; 14 |
| Alias, thin | 0 | 4.5 | 3.6 | 9 |
| Those, with flat; elastic; both | 9; 17; 17 | 7.8; 11.8; 10.1 | 7.3; 3.1; 4.8 | 21; 0.2; 5 |
| *After 120 s:* none | 17 | 30.5 | 18.2 | 48 |
| Forward, lazy, defer | 4 | 12.4 | 11.0 | 27 |
| Forward, thin, lazy | 10 | 5.9 | 5.2 | 25 |
| Those, and elastic; with a larger budget | 17; 17 | 13.1; 11.2 | 2.5; 2.8 | 0.3; 4 |
| Cap | 0 | 3.5 | 2.8 | 2 |

Scheduling alone failed in every form, because the work exceeds the spare cores. The cap refused 3 million more inputs, and values are meant to wait for a sleeper.
Thin is unsafe, since it never fetches what it left out, and it failed 7 of 250 simulated seeds. Elastic protects the neighbours, but makes new values late.
That build held 9 Bodies a core. With forward, lazy and defer, 18 and 21 a core had one and four late recoveries, and with thin in place of defer they had none.

## How it is stored

| Option | Verdict |
|---|---|
| The judge notes that a range of the outbox lies in the queue, as the prototype did | It would fix a layout in the log for good. It allowed one range and one reader, and ignored deploys, blobs and inspections |
| Each replica copies the values by itself | The cost still grows with the backlog, on the loop |
| The judge passes values to the outbox while the output has no host, and hides them | Every reader of an outbox's head would need a second one, and deploys would ask other questions |
| **The judge only moves the cursor and the head. Each ledger files what is in memory in the outbox, and has what is on disk on loan** | Chosen |

What is in memory is [now lent too](bugs/forwarding-multiplies-values.md). A loan names the queue's folder, so it outlasts a deploy that discards the queue, and travels in snapshots and backups. Blobs are counted for the outbox at once. Readers and inspections see ordinary chunks.
The runner still takes a backlog of up to 100 values, which it traces. It also takes one that a deploy has widened, one behind a present value, and one for an output with several sources. A component that computes gains nothing.

## What each change gains

    bodylab fleet --seed 389948295 --bodies 72 --full 72 --processes 7 --tick 100ms --threads 4 --warm-up 4s --calm 3s --closing 15s --scenario sleep --dir /dev/shm

Eight fleets ran at once on a 32-vCPU AMD EPYC VM, on four cores each, drawn afresh in each of six rounds. The first round's calm was itself overloaded. Each row from the third on also has plans that leave the runners at work.

| | Violations in each round | In all | New, s | Any, s | Unserved, % |
|---|---|---|---|---|---|
| Before | 44, 43, 42, 42, 36, 42 | 249 | 13.8–20.5 | 8.0–17.4 | 50–79 |
| Forward | 24, 9, 4, 6, 2, 5 | 50 | 5.3–8.5 | 4.5–6.6 | 24–64 |
| Forward, and plans that leave the runners at work | 30, 9, 3, 3, 7, 7 | 59 | 5.6–9.5 | 4.7–7.5 | 30–59 |
| With copies and inspections put off | 23, 5, 2, 4, 4, 4 | 42 | 5.8–7.6 | 4.5–6.7 | 24–62 |
| With applying put off instead | 34, 14, 0, 4, 5, 0 | 57 | 4.5–10.4 | 3.7–8.4 | 20–64 |
| **With both** | 4, 2, 4, 1, 0, 2 | 13 | 4.0–7.0 | 3.7–6.8 | 23–48 |
| Both, but applying only until the log has come | 32, 5, 6, 4, 4, 4 | 55 | 6.5–11.1 | 5.9–9.1 | 21–69 |
| Both, and idle plans are not put off | 36, 6, 0, 2, 1, 4 | 49 | 4.4–10.6 | 4.3–7.2 | 29–63 |

Forwarding is the clear gain. The rest is near the noise: without the first round, both together had 9 violations against 29, and either alone 19 and 23.
We guessed that it would do to put applying off until the log had come. It gained nothing, probably because the backlog was then checkpointed just before it went.
So the leader says when its drain is over, or when a blob needs the follower. The wait also ends after 6 s, after 16 MiB of log, or on a short disk.

With 60 Bodies, five fleets ran at once, and the builds took turns. *Before* is `6f8cfae0`.

| | Violations | New, s | Any, s | Unserved, % |
|---|---|---|---|---|
| That seed, before | 32; 10; 13 | 11.2; 6.9; 8.4 | 5.0; 4.3; 4.6 | 33; 7.6; 29 |
| After | 0; 0; 0 | 2.7; 3.4; 3.7 | 2.3; 2.4; 3.6 | 2.8; 8.2; 15 |
| Seeds 7001 to 7012, before | 72, in seven of them | 1.6–9.4 | 1.5–8.3 | 0–21 |
| After | 0 | 1.6–2.9 | 1.4–2.7 | 0–8.1, and under 1 in five |

## What is left

A needed holder still receives the whole backlog before it acknowledges, so the time still grows with the absence. [Segments](segments.md) would end that, and [an elastic budget](budget.md) would spare the neighbours.
Both came later. Longer sleeps, and several machines, have not been measured with this build.

**Tests.** `TestForwardedValuesReadAlikeWhereverTheyLie` compares replicas with a model through checkpoints, copies, deploys and blobs. The simulator's story `dark-displays` puts large backlogs under faults.
