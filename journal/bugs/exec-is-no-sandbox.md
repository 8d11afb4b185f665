# An allowed command could read other Bodies' secrets (open for the first Body's)

**Found by** the project's own reasoning, before any tester.

**How it showed.** With `exec` offered and `allow command -- grep`, a later Body searched the host's folder, and read the first Body's secret from its own output.

**Cause.** A command runs as the host's user, who owns the host's folder.

**First fix.** Each command of a Body other than the host's first starts from a thread that Landlock has shut out of the host's key, secrets and data, for reading and for writing.
Landlock only grants, so everything else is granted, entry by entry along the way down. `go-landlock` restricts all of a process's threads, so the three calls go through `x/sys`.

| Option | Why it lost |
|---|---|
| Refusing arguments that name the folder | Links, parent folders and scripts reach it too |
| Encrypting the secrets | The host starts unattended, so the same user can read the key |
| Withholding only reads | A command could rename the folder, and the next could read it |
| A mount namespace | Some systems let no ordinary user make one |
| Hiding everything but a list | A new language of permissions, and every existing command stops |
| A user for each Body | A host is not root, and cannot become another user |

That left a command unconfined without Landlock, under root, or if it gained rights as it started. An allowed shell could also have something run outside, through the user's profile or service manager.

**Fix.** The list won after all: see [what a guest's command could reach](guest-command-reaches-out.md). A command that cannot be confined is now refused until `allow unconfined`.

**What is left.** The first Body's commands are trusted as the operator's own, until `deny unconfined`. To confine them when a second Body joins was tried, and [broke the household's own scripts](first-body-scripts-confined.md).

**Test.** `TestAnAllowedCommandCannotReadAnotherBodysSecret` and `TestACommandThatCannotBeConfinedWaitsForTheOperator`. `TestTheFirstBodysCommandCannotReadAGuestsSecret` is an expected failure.
