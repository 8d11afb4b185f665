# An allowed command could read other Bodies' secrets (open without Landlock)

**Found by** the project's own reasoning, before any tester.

**How it showed.** With `exec` offered and `allow command -- grep`, a later Body searched the host's folder, and read the first Body's secret from its own output.

**Cause.** A command runs as the host's user, who owns the host's folder.

**Fix.** Each command of a Body other than the host's first starts from a thread that Landlock has shut out of the host's key, secrets and data, for reading and for writing.
Landlock only grants, so everything else is granted, entry by entry along the way down. `go-landlock` restricts all of a process's threads, so the three calls go through `x/sys`.

| Option | Why it lost |
|---|---|
| Refusing arguments that name the folder | Links, parent folders and scripts reach it too |
| Encrypting the secrets | The host starts unattended, so the same user can read the key |
| Withholding only reads | A command could rename the folder, and the next could read it |
| A mount namespace | Some systems let no ordinary user make one |
| Hiding everything but a list | A new language of permissions, and every existing command stops |
| A user for each Body | A host is not root, and cannot become another user |

**What is left.** The [first Body's commands](first-body-scripts-confined.md) are trusted. Commands run as before on macOS and on kernels without Landlock, and so does one that gains rights as it starts, such as `sudo`.
An allowed shell can still have something run outside, by the user's profile or service manager, and root can read the disk. Tenants that need a shell can have a host under a user of their own.

**Cost.** A later Body's command cannot add or remove entries directly in the host's folder or those above it, which may include the home folder. It cannot use `sudo` from a script, or `bodyline --dir` on its own host.
The host leaves no core dump once it has run one.

**Test.** `TestAnAllowedCommandCannotReadAnotherBodysSecret`, which failed before. It is an expected failure where there is no Landlock, and `TestTheFirstBodysCommandCannotReadAGuestsSecret` is one everywhere.
