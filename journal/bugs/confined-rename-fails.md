# A confined command could not rename a file into another of its folders

**Found by** an independent tester (a model), on access and connectors.

**How it showed.** A Body has two folders on one disk. A rename or a hard link from one to the other fails with "Invalid cross-device link". It worked in `776ca872`.

**Cause.** Since `6235b88c`, [all other files are read-only](guest-command-is-unbounded.md) for the command, and each granted folder is a writable mount of its own. Linux neither renames nor links across mounts.

**Fix.** If a command has two folders on one disk, a second seccomp filter passes its renames and links to its warden, which is outside its mounts. The warden carries out a call that leads from one of the folders into another, and hands any other back to the kernel.
It trusts nothing that it reads from the command. It opens both parents from the folders downwards, with the kernel refusing links and `..`, so a command that changes a path meanwhile still reaches only its own files.

| Option | Why it lost, on paper |
|---|---|
| Undoing the read-only mounts | The command could again change the permissions of all the user's files. |
| One writable mount on the folders' common parent | It could do that to whatever else lies there. |
| The same, with a read-only mount over each neighbour | The parent itself stays open, and so does each neighbour that appears later. |
| Passing `chmod` and the like to the warden, in place of the mounts | There are many such calls, and each new one that Linux adds would be a way in. A missed rename only fails. |

**What failed at first.** In `f57138f8` the warden read `/dev/fd/N` as its own descriptor, so `mv` moved a file of the other folder and exited 0. An independent tester (a model) found that. The warden now follows no such link, and leaves that call to the kernel.

**Cost.** Each rename or link of such a command waits for the warden. A signal that comes before the warden has taken the call interrupts it, as on a network drive. A command with one folder pays nothing.
Linux allows one listener for a process, so where a container's manager already has one, these calls still fail as between two disks. So do those on an open file that has no name. This was run only on amd64.

**Tests.** `TestAGuestsCommandLinksAFileIntoAnotherOfItsFolders` failed before. So did `TestAConfinedCommandRenamesAndLinksOnlyAmongItsOwnFolders`, which also tries to lead the warden out of the folders.

**Descriptors.** A path such as `/dev/fd/7/a` failed too, since to the warden it means one of its own files. It now puts in what the caller has open there, as it did for the descriptor of a `linkat`. Both ends are still found from the folders downwards, so that gives the command nothing new.
`TestAGuestsCommandLinksAFileThatItNamesByADescriptor` was marked to fail until then.

## One failure

`TestAConfinedCommandRenamesAndLinksOnlyAmongItsOwnFolders` once saw an allowed rename fail, in a full run under the race detector. The test did not print the error, and now does.
We guessed that a signal had made the kernel carry out the call twice, but 25 runs with a storm of signals at the caller passed. So did 108 plain runs under the race detector.
From reading, the warden takes any error from its check that the caller still waits to mean that it has gone, `EINTR` included, and then hands the call back to fail. That has not been shown:
297,669 renames under 10,000 signals a second at the caller, and 249,592 more with a second storm at every thread of the warden, all succeeded.
