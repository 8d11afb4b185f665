# An allowed command can read other Bodies' secrets (open)

**Found by** the project's own reasoning, before any tester.

**How it showed.** With `exec` offered and `allow command -- grep`, a later Body searched the host's folder, and read the first Body's secret from its own output.

**Cause.** A command runs as the host's user, who owns the host's folder.

**Fix.** None that keeps what `exec` is for: running the operator's own tools, with that user's files, devices and session. These were weighed, and none was built.

| Option | Why it fails |
|---|---|
| Refusing arguments that name the folder | Links, parent folders and scripts reach it too |
| Encrypting the secrets | The host starts unattended, so the same user can read the key |
| Hiding the folder, by Landlock or a mount namespace | The command can still write the user's service unit or shell profile, or ask the user's service manager, and so run code outside. macOS has neither |
| Hiding everything but a list | A new language of permissions, and every existing command stops |
| A user for each Body | A host is not root, and cannot become another user |

The boundary is therefore the operator's: no token can offer `exec`, a later Body runs only the listed commands, and tenants that need commands can have a host under a user of their own.

**Cost.** None.

**Test.** `TestAnAllowedCommandCannotReadAnotherBodysSecret` is an expected failure.
