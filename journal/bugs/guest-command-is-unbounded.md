# A guest's command changed the operator's files, and had no bounds

**Found by** a review of the manual (by a model), which had listed this among the things that no Body can know.

**How it showed.** A later Body's allowed `sh` set a file of the host's user to mode 777, and its time to 2001. Under `allow memory 64MiB` it also held 120 MiB for as long as it liked.

**Cause.** Landlock has no rights for a file's permissions, times or attributes, and none for amounts.

**Fix.** The command starts in a user namespace and a mount namespace of its own, as the same user. A host tries that once, and refuses confined commands with the reason if the system forbids it.

| Of | The bound | Kept by |
|---|---|---|
| Permissions, times and attributes | Every mount is read-only, but for the Body's folders | The kernel |
| Processor | The last quarter of the host's cores, at niceness 10. The filter refuses the calls that change either. | The kernel |
| Temporary folder | A `tmpfs` of half the Body's share of memory | The kernel |
| Processes and threads | 512 | The kernel for a command, and the host for a Body |
| Memory | The Body's share, over all its commands, their jobs and their temporary files | The host, which looks every 50 ms, and kills the largest command after two looks |
| Disk | A tenth of each disk, up to 1 GiB, stays free | The host, which kills the command and refuses the next |

Since the host keeps some of the bounds, a confined job no longer outlives it. The filter refuses the kinds of memory that a process's size does not show: `memfd_create`, shared anonymous maps, System V objects and further user namespaces.

| Option | Why it lost, on paper |
|---|---|
| Control groups | They are exact, but an ordinary user has one to divide only under a service manager that delegates it. Most hosts would have had to refuse. |
| Refusing `chmod` and `utimensat` in the filter | A filter sees no paths, so `touch`, `cp -p` and `sed -i` would fail in the Body's own folders. |
| `RLIMIT_AS` or `RLIMIT_DATA` | Each child gets the whole limit again, and runtimes that only reserve addresses fail. |
| `RLIMIT_CPU` | It ends a modest sensor after enough days, and each child starts from nothing. |
| Killing only a command that has written | One that ends between two looks would never be seen. |

**A wrong guess.** `mount_setattr` first failed with "busy", because the warden still had `oom_score_adj` open for writing.

**What is left.** A command can pass its memory, or the free part of a disk, by what it takes in about 0.1 s. If memory runs out meanwhile, the kernel ends the command first. The kernel's buffers are estimated, at 256 KiB for each open descriptor.
Files in an offered folder do not count toward `allow disk`.
`TestAGuestsFilesCountTowardItsAllowanceOfDisk` is marked to fail: a command writes 16 MiB under an allowance of 8. The passing peak of memory has no test, since nothing can place it between two of the host's looks.
A control group, where one is delegated, would bound the memory exactly. That has not been built.

**Cost.** A system that gives ordinary users no namespaces now runs no confined command. A running command does not see a drive that is mounted later, and keeps hold of one that is unmounted. Other users' files appear to it as `nobody`'s.

**Test.** `TestAGuestsCommandChangesThePermissionsAndTimesOfOnlyItsOwnFiles` and `TestAGuestsCommandIsStoppedAtItsShareOfMemory` failed before. The tests in `spawn/meter_linux_test.go` cover the other bounds and the refusal.

**One share for both.** A Body could take its share twice, once in commands and once in components. If it may run confined commands, each side now gets half.
That refuses some work which would have fitted, but it is known beforehand. A common count would kill a command, perhaps in the middle of an action, for a call's passing peak.
`TestAGuestsCommandsAndCallsFitOneShareOfMemory` was marked to fail, and now expects each side to stop at its half.
