# Each command has a warden, which is the host's own program

**Problem.** An action must not take effect after its successor's, so all that a command has started must die with its host. One shell used to watch the host, and found a command's processes by their session and by a mark in their environment.
[A child that had left both lived on](bugs/child-outlives-host.md). The host also confined commands from threads of its own, which it then had to end.

**Decision.** On Linux the host starts its own program again for each command. That process is a subreaper, so every orphan of the command stays among its descendants. It holds one end of a socket,
and stops and kills them all if the socket ends. A timeout ends it too. When the command exits, the host releases its jobs, and the warden goes on reading their outputs, so that none dies of a closed pipe.
For a guest, a third copy confines itself and becomes the command, which so cannot signal its warden.

| Option | Result |
|---|---|
| A mark in a resource limit | Missed 175 to 1,193 of 1,600 children. |
| A cgroup for each command | An ordinary user may have none to divide. Not built. |
| The host itself as the subreaper | It is gone just when it is needed. |
| A subcommand of `bodyline` | A program that embeds a host has no such subcommand. `bodyline` also takes 10.8 ms to start and exit. |
| An `init` function that runs before package `os` | Chosen. |

**Embedding.** Go initialises a package as soon as its imports allow. The warden imports little beyond `syscall`, so it takes over before `os` and `time`, and before every package that needs either. A program that embeds a host
therefore needs no hook, and its own `init` functions do not run again. `TestAWardenTakesOverBeforePackageOSIsInitialised` guards that. It is why the package has its own few lines for numbers and `/proc`.

There is no warden on macOS, in a set-user-ID program, or where the process's program is not the host's, as for a shared library. There a one-line shell kills the command's process group when the host dies, and a timeout kills its sessions.

**Cost.** `BenchmarkStart` runs `true` on three cores of a busy machine: 1.1 ms bare, 4.3 ms with a warden, and 10.3 ms confined.

**A wrong guess.** The warden first began to read the outputs as soon as the command was released, and took the ends of answers from the host. It now waits until the host has closed the socket.
