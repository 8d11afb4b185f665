# What a quiet host costs

## CPU

Five hosts with 500 idle Bodies, each with a connected client, took 0.26 cores. The target is about 0.05. A profile with 200
Bodies (shared machine) had 33% in writing to clients, 29% in the Bodies' loops, which only those heartbeats woke, and 22%
in the scheduler. So a host now [beats to an idle client](client-connection.md) once in 2 s, on a common grid so that it wakes
once for many, and an idle client stops its own ticker.

One run each, on 4 cores of AMD EPYC machines, for the 10 s that begin 5 s after the last Body is formed:

    bodylab bench --losses 0 --duration 0 --bodies 280 --idle 10s    # and --no-clients

| Bodies | Ten beats a second | Now | Now, without clients |
|---|---|---|---|
| 1, for 15 s (shared machine) | 0.021 | 0.019 | |
| 280 (an otherwise quiet VM) | 0.111 | 0.043 | 0.043 |
| 500 (shared machine, with other work on the same cores) | | 0.093 | 0.068 |

So the target is **not shown to be met** with 500; that has yet to run on a quiet machine. About 0.02 is there with one Body: 200 heartbeats a second between the hosts. What
remains with 500, before the change in the next paragraph, was 47% scheduler, 16% loops, 13% the runtime's monitor and 8% writing to clients (shared machine). The
window also holds each Body's last checkpoint. In the second row it held the release of memory described below as well,
which came after 5 s then and now comes after 3.

**A wrong turn.** With 500 Bodies and no clients, busy cores first showed 0.06 to 0.08, and about 1,500 context switches a
second. The failure detector was looking at every link that had seemed late 50 times a second, even if it carried only
heartbeats. It now looks when one is due.

## Memory

Earlier designs are in [What is left](remaining-costs.md). These ran side by side for 30 s under the reference load (shared
machine), each on top of the one before. Figures are MiB resident.

| Design | Followers | Leader | Without storage |
|---|---|---|---|
| As it was | 45, 46 | 51 | 37, 37 |
| The linker drops unused methods (`44ab19a`) | 42, 42 | 50 | 35, 34 |
| The first collection is at 4 MiB (`859a083`) | 42, 43 | 48 | 33, 32 |
| Memory is given back after a burst (`0cded1c`) | 42, 43 | 50 | 28, 27 |
| After three minutes on a quiet VM: as it was | 46, 47 | 50 | 37, 36 |
| The same, with all three | 42, 43 | 47 | 28, 27 |

- **The linker** keeps every exported method once it sees reflection that might call any. protobuf 1.36.11 looks up a method
  named `Methods`, and Go 1.26 added one of that name to `reflect.Value`. The next protobuf does not, and the program shrank
  by 4.5 MB. A test now guards this.
- **The first collection** came at 16 MiB, because our pacing divided by a live heap that was not yet known.
- **Parsing a program** makes some 15 MB of garbage. A host with little to do does not collect again for two minutes, so it
  now does so once when a burst of collections has ended.

Package initialisers were the first guess. The five largest allocate 0.7 MB between them, and were left alone.

A host without storage still misses its 25 MiB. About 21 are pages of the program file, half code and half read-only data,
and 6 or 7 are its own. Going further means a program without Pebble or wazero, and so two kinds of host to install. The leader's live
heap is 8 MiB, half of it Pebble's memtables. Collecting twice as often might save 4 more, but p99 ranks higher.
