# A guest's command reached other folders, the network and the host

**Found by** an independent tester (a model), by comparing the manual with the code.

**How it showed.** A later Body had one folder and no network. Its allowed `cat`, `curl` and `kill -0` read the first Body's folder, reached a local server, and could have signalled the host.

**Cause.** Landlock was given only rights over files, and granted everything but the host's own folder.

**Fix.** A confined command gets a list: the system's folders to read, the files that the operator named in allowing it, and its Body's folders. Landlock's scope keeps its signals among its own processes.
A seccomp filter denies it Unix sockets, and all others unless its Body may use any network. The list needs no new kind of permission, and replaced the code that granted folders entry by entry and restarted sensors for new files.

| Option | Why it lost |
|---|---|
| Landlock's own network rights | They know ports but no addresses, so `hub.local:1883` would open that port everywhere. |
| A network namespace with a proxy | Some systems let no ordinary user make one. |
| Less confinement on kernels before 6.12 | An operator could not tell what a guest can do. A refusal says so. |
| Granting whichever program a command names | Under `allow command any`, a guest could name a link and change its target. |

**Cost.** A guest's command that used other files needs `folder add`, and one that used the network needs `allow network any`. A program for another processor mode, such as a 32-bit one under a 64-bit host, cannot run confined.
Landlock does not cover `stat`, `chmod` or `utimes`; [read-only mounts](guest-command-is-unbounded.md) now cover the last two.

**Test.** `TestALaterBodysCommandGetsOnlyWhatTheBodyIsAllowed`, `TestAConfinedCommandUsesOnlyWhatIsListed` and `TestAConfinedCommandGetsTheNetworkOnlyIfAllowedAndNoUnixSocket`.
