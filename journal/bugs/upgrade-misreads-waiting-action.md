# An action that waited through the upgrade was misread after an edit

**Found by** an independent tester (a model), on the upgrade.

**How it showed.** A `request` and an `http` each held an action of `e2db8f3`, waiting or in doubt. After the upgrade, a deploy added an enum member, and moved a part of `url_path` into `url`.
The answer for "hall" was emitted for "attic", and the server got `/api/lamps/lamps/porch`.

**Cause.** An action of format 2 has the bare bytes of its value or none, so it can be neither converted nor made anew.

**Fix.** A deploy that edits or retypes an `http`, `request`, `notify` or `exec` with such actions or answers [waits for them, and then asks](deploy-joins-backlog.md) (`ledger/uncaused.go`). It is no part of a verdict.

**What lost.** To send them to `errors` after any edit would lose those that an owner rescues by correcting the address. To carry them out rightly needs the old program, and nothing says which that was.

**Cost.** The deploy asks also where the edit is harmless, and for a blob in an effect that is older than the upgrade, since it cannot look inside. An owner who confirms gets the old behaviour.

**Test.** `TestADeployAsksBeforeItEditsAnEffectWithActionsOfFormat2`, which failed before.

**Still open.** The check looks at all doubts but only the first 1 MiB that waits. It misses an old doubt that was retried behind more than that, so the deploy does not ask.
`TestADeployAsksAboutAnActionOfFormat2BehindABacklog` passes with 40 KB ahead of it, and is marked with 1.25 MiB.
