# History

**What stands.** A `history` is an ordinary component whose keyed state holds compressed values, and summaries by hour and day. A query reads a frozen view of that state, apart from the loop.
The core knows three things about it: that it is one, its keep and its quota. [The manual](../docs/history.md) has the behaviour, and `internal/lang/kinds/history/layout.go` the layout.

## The problem

Nothing could say how warm it was last night. An output with `keep = "365d"` had no times and no ranges, and one `recv` erased it for everyone.
The aim was a year of minute readings from 100 sensors in under 200 MiB, which is 4 bytes a reading, and any chart of it in under 100 ms.

## Where the values live

| Option | Verdict |
|---|---|
| An outbox without a reader | Not built. It writes each value to the log only once. But it interleaves all keys, so one sensor's chart reads a hundred times too much, and it would need times, roll-ups and a quota in the judge. |
| A database beside the log | Not built. It would need its own snapshots, backups, renames and checks between holders. |
| Keyed state and timers | Chosen. All of those come free, and so does `bodyline test`. |

The price is that a step logs each changed key whole. Rewriting a day's block for each reading would log kilobytes, and a key for each reading would cost a miss in the store and a tombstone.
So a reading goes to a tail of under 96 bytes, a full tail becomes a piece, and 64 pieces or one day become a block. Summaries are made only then, and a query adds the open run itself.

Values are stored as JSON, and not in their binary form. That costs log bytes, but a block then needs no type, so no edit of the program can make old values unreadable, and zstd takes the field names out again.
For the same reason the key is left out of the state's fingerprint.

A component cannot list its keys, so each block has a ticket in a queue of its tier. That one queue serves both `keep` and the quota. A key leaves nothing behind once its blocks are gone, so keys without end are safe.
A ticket's age is a `Stamp`: with dates, a clock that was put forward ten years would have erased every value.

Roll-ups are by hour and day only. A tier of five minutes would be twelve times the hours, which take about 16 MiB a year, and the values already serve such steps for a month.

## Reading

`Ledger.Freeze` takes the store's snapshot and the list of blocks of unwritten changes, and copies nothing. The caller's goroutine indexes them. One empty question to the leader first tells how far the replica must have come.

A member without a replica first read the leader's state in slices of 32 KiB, and started again if a run was sealed meanwhile (`523a4c21`). One sensor's chart took 10 to 57 ms on loopback, but all 100 took 350 to 750 ms,
and 2,000 keys took 5.5 to 7.2 s, since each key needed several round trips. Such a member now passes the whole query to a holder (`6528a471`), which also removed a question from the core and the retries.

A wrong guess was that the scan would be the slow part. For a week of all sensors by the hour (16,900 points), the scan took 21 ms and the whole query 132 ms; most of the rest was `encoding/json` at both ends.
Writing and reading points directly, together with looking up the zone once for each time and day, brought that to 61 ms. The two were not timed apart; the zone was 12% of the scan's profile.

## A year of all sensors

A year of all 100 sensors by the day is 36,600 points and over 5 MB of JSON. It took 111 ms, and its profile was flat: finding, writing and reading the points each took a part, one after the other.

| Change | Its own gain |
|---|---|
| Sort only the distinct times, and take summaries and means from shared memory | Finding took 14 ms for 31, and allocated 11 MB for 20. |
| Send the answer in pieces of 64 KiB | Writing took 8 ms for 11, without a buffer of 6 MB. |
| Share keys and summaries in the client | Reading took 18 ms for 24. |
| Give each point a line, so that the client reads while the host writes | The whole query took 72 ms for 91. Before the first three changes, it took 120. |
| Compare a value's text with the one before, in place of parsing it | With the first change, finding a day by 15 minutes took 21 ms for 68. The two were not timed apart. |

The parts are the best of six runs of `BenchmarkQuery`, and the whole is the median of 13 medians on real hosts. The machine's load was over 100, and the parts varied by a factor of three.
The JSON library's own streaming was not tried, since it allocates for every name and number.

## Steps that are no whole hour

A week of all sensors by 30 minutes reads a million values, and took 208 ms on a quiet VM. A quarter of the search was zstd, and over a third was finding and parsing numbers in JSON.

| Change | Its own gain |
|---|---|
| Keep each block's numbers beside its JSON, as differences of digits (`1ecfae2a`) | The search took 45 ms for 170. A reading costs 2.5 µs for 2.2, and about one more byte on disk. It replaced the comparison of texts above. |
| Read the keys on several cores (`0889a349`) | On a loaded machine, a month by 90 minutes took 165 ms for 223 with eight readers, and the week gained nothing. They contend for the store's cache, and [were removed](bugs/history-reader-panic.md). |
| Pool a query's memory (`1b681400`) | Lost. Go's pool keeps a spare for each core, so on 32 cores it often missed. A query still allocated 3.3 MB for 6.5, and the host peaked at 560 MiB. |
| Write points as they are made, and keep no list (`e661036c`) | Chosen instead. A query allocates 4.3 MB, the host peaked at 265 MiB, and the year of all sensors took 60 ms for 84. |
| Pass a holder's JSON on unread (the same commit) | A member without a copy adds 16 ms to that year, where it added 57. |

The numbers are in a frame that zstd skips, so a block's JSON reads as before. A block with over 256 fields has none, and is parsed.
Numbers with all 17 digits are stored twice in full, which was not measured.

**Why charts move live values.** A trace of the leader showed a collection starting inside four of seven queries. Their stops of the world took up to 9 ms, on a loaded machine.
The benchmark had a fault too: it read charts in the process that timed the values, so its own collections counted. Charts now have their own process.
With both changes, charts of all sensors take the p99 from 2.9 to about 5 ms, where it was 6.7; the two were not measured apart. So garbage is at most a part of the cause, and the rest was not found.
Three runs with collection all but off were too noisy to say more.

## When a holder is short of room

The ceiling that this section describes [was removed](bugs/history-drops-for-room.md), since it dropped saved values.

A quota does not help on a disk that something else has filled, or under a share that is lowered later. The history was then the largest thing in a full Body, and [its inputs were refused](bugs/history-fills-a-lowered-share.md).

| Option | Verdict |
|---|---|
| Refuse the inputs | It drops nothing saved, but stops the rules that share a sensor with a chart, and the readings of that time are never kept. |
| Shrink to fit | Not built. An hour of a full disk, or one host's operator, could erase years at a stroke. |
| Send each new value to `errors` | Not built. A flood of failures pauses a component, and its backlog then blocks the same inputs. |
| Keep the present size | Chosen. Old values go only as fast as new ones come, their summaries stay, and the owner is told when it begins. |

Histories are *capped* once the Body has three quarters of what a holder has room for, if over an eighth of it is theirs. Smaller ones are not to blame, and a backlog elsewhere should cost them nothing.
That ends below five eighths. The leader only says so to the runners; each history saves its own ceiling in its tally, so the log needs no new record.
The first version used the ceiling as a quota. A review showed that an old history, which is mostly hours, then traded those for new values, and that one large value could push out all others.
So only values are traded, down to an eighth of the ceiling, and after that new ones are skipped and counted.
Taking the size afresh at each call would have needed no state, but each block dropped would have lowered it for good.

The cost is that the Body may pass a share by up to 1 MiB, for values on their way through, and that it stays over a share that was lowered below its size, as it did before.

## Figures, and what is missed

[The manual](../docs/scaling.md#other-parts) has the current figures. Unless they say otherwise, those below are earlier, from a machine with a load of over 100.

- The block itself takes 2.7 µs for a reading, sealing included. Three hosts took 110,000 to 160,000 readings a second through the log.
- Readings with all 17 digits took 73 MiB after 301 days, when the machine's disk filled for other reasons and ended that run.
- A month of all sensors by 90 minutes misses the aim, at 180 ms. About half of that is reading 4.3 million numbers, and much of the rest is the client reading 48,000 points.
- Two runs disagree on live p99: 10.2 ms without a history and 8.9 with, then 11.2 and 12.4. Charts of one sensor stayed within that spread. Charts of all sensors added 1.7 to 2.3 ms in both, on cores that the hosts share.
- Three later runs disagree more: 8.9 and 16.9 ms, 30.1 and 11.0, and 11.3 and 34.6.
- The leader's memory peaked at 158 and 214 MiB in two runs, which include the filling at full speed. Which phase takes that much was not found out.
- Two runs on a quiet 32-core VM, at `1a13f00b`, settled the question of live p99: keeping values adds 0.2 ms, and charts of all sensors double it. With idle cores to spare, that is no contest for the processor; the cause was not traced. The year of all sensors took 88 and 95 ms there at a holder, and 138 and 127 ms without a copy.

## The figures in full

These are two runs of `go run ./history -rounds 3` in `bench/`, with three hosts and the client on 32 and on 8 cores of a quiet VM. A hundred thermometers each send `{celsius, sensor}` once a minute for a year, with noise, rounded to hundredths.
With the default `keep`, that leaves **39 MiB** of state: a month of values, and a year of hours and days. Of the readings that are too old to be kept as values, the benchmark sends only one in 20, unless you add `-thin 1`.

| Chart, through the Go client | Points | Median of 11 at a holder, ms | At a member without a copy |
|---|---|---|---|
| One sensor: 30 days by 30 minutes | 1,440 | 10; 14 | 17; 21 |
| One sensor: a year by the day | 366 | 7; 10 | 14; 15 |
| One sensor: a year by the hour | 8,760 | 30; 29 | 36; 43 |
| All sensors: an hour's values | 6,000 | 16; 24 | 28; 34 |
| All sensors: a day by 15 minutes | 9,600 | 28; 32 | 38; 37 |
| All sensors: a week by the hour | 16,800 | 34; 35 | 44; 48 |
| All sensors: a week by 30 minutes | 33,600 | 97; 88 | 90; 98 |
| All sensors: a year by the day | 36,600 | 60; 61 | 76; 84 |
| All sensors: 30 days by 90 minutes | 48,000 | **178; 182** | **212; 219** |

The last misses the aim of 100 ms. A step that is not a whole number of hours reads every number that it covers, which for that month is 4.3 million. A query uses one core. The figures for all sensors were taken with four, so expect those to take longer.

At 1,000 live values a second, their p99 was 2.5 and 2.6 ms when they were not kept, and 2.9 and 3.0 ms when they were. Nearly two charts a second, asked for by another process, do move it: to 3.1 and 3.7 ms for one sensor, and to **4.7 and 5.2 ms** for all sensors.
Keeping the values added about 11% to the hosts' CPU. A reading adds about 160 bytes of state changes to the log (`BenchmarkReading` in `internal/lang/kinds/history`).

## The cost in brief

A year of a hundred thermometers, each read once a minute, takes 39 MiB. On three hosts of a quiet VM, a chart takes 7 to 43 ms for one sensor, and mostly under 100 ms for all. A month of all by 90 minutes takes about 200 ms.
At 1,000 values a second, keeping them adds 11% to the hosts' CPU and 0.4 ms to the p99, and two large charts a second add 2 ms more.
`go run ./history -rounds 3` in `bench/` measures this, and [the journal](history.md#the-figures-in-full) has the runs.
