# Quick tests, and one place for real hosts

Plain `go test ./...` runs the quick tests, and `BODYLINE_FULL=1` adds the rest. Tests of real processes are in `e2e`, one package for each topic, on one harness.

**The problem.** The README's test command took 57 minutes on two cores, 38 of them in `cmd/bodyline`. That was one package of 227 files and 689 tests, which shared their helpers freely, so nobody could run one topic without compiling all.

## The move

A program worked out from the compiler's types which declarations two topics use, moved those to `e2e/harness`, and exported them. A method that only one topic used became a function there. The count of tests was 739 before and after.
Its first version dragged whole tests into the harness. The compiler gives equal anonymous structs one identity when they instantiate a generic function, so one test seemed to use another's fields.

| Option | Why it stands or lost |
|---|---|
| Topics write `harness.` before each helper | It lost, since nearly every line of a test has one. |
| They import the harness with a dot | It stands. |
| Rename `judge.Metadata` to `State` with the other renames | It did not compile, since `Ledger` embeds it and has a method `State`, which means a component's. The name stays. |

## What is quick

| Build | Two cores, with an empty cache | CPU |
|---|---|---|
| Before | 57 min, from [an earlier run](steady-tests.md) | |
| Mark the 305 tests that took over 2 s on real hosts or over 3 s elsewhere, on a large machine, and use the seeds of `-short` | 11 min 9 s | 1,186 s |
| Also mark those that took over 2.5 s on two cores: 437 in all | 9 min 27 s | 1,029 s |

Each is one run of `taskset -c 30,31 go test ./...` on a 32-core VM whose other cores were busy, with the modules already downloaded. In the first, packages' tests ran for 743 s in sum, two at a time, so about five minutes went to compiling, vetting and linking.
Our wrong guess was that a test which is quick on 32 cores is quick on two. Those that start Chromium or five hosts took several times as long.

By `2a556465` the quick tests had grown past ten minutes again. These are single runs from a fresh clone with an empty cache, on two cores of the same kind of VM, whose load average was 60 to 90:

| Build | Time | CPU | Tests that ran | Packages' tests, in sum |
|---|---|---|---|---|
| `2a556465` | 13 min 12 s | 1,410 s | 2,492 | 725 s |
| `fd6e635a`, which marks 363 more, those of over 0.8 s | 9 min 55 s | 1,130 s | 2,140 | 311 s |

With the second run's cache and `-count=1`, the later `8f956a5b` took 6 min 44 s and 773 s of CPU. A few small builds shared the cores with the first run. We had expected a handful of slow tests to be the cause, but the 36 that took over 3 s made only about 160 s of the 725. The margin is thin, and marking can give little more:
over three minutes pass before the first test starts, and `TestStories`, which checks every promise, takes most of the simulator's 88 s. What is left is to link fewer test binaries than 129.

One test of each promise stays unmarked, whatever it takes. A known bug's test is long by its mark.

On 32 cores, `go test` ran all 19 topics at once, each with 32 tests, and one test failed because a host had not met its Body within two seconds. So a topic now runs two tests at a time unless `-parallel` says otherwise.
`.ci/test` gives four topics five each, which is about the load that the one package had.
