# An action that waited through the upgrade was misread after an edit

**Found by** an independent tester (a model), on the upgrade.

**How it showed.** A `request` and an `http` each held an action of `e2db8f3`, waiting or in doubt. After the upgrade, a deploy added an enum member, and moved a part of `url_path` into `url`.
The answer for "hall" was emitted for "attic", and the server got `/api/lamps/lamps/porch`.

**Cause.** An action of format 2 has the bare bytes of its value or none, so it can be neither converted nor made anew.

**Fix.** A deploy that edits or retypes an `http`, `request`, `notify` or `exec` with such actions or answers [waits for them, and then asks](deploy-joins-backlog.md) (`preview/former_actions.go`). It is no part of a verdict.

**What lost.** To send them to `errors` after any edit would lose those that an owner rescues by correcting the address. To carry them out rightly needs the old program, and nothing says which that was.

**Cost.** The deploy asks also where the edit is harmless. An owner who confirms gets the old behaviour.

**Test.** `TestADeployAsksBeforeItEditsAnEffectWithActionsOfFormat2`, which failed before.

**Second fault.** The check searched all doubts, but only the first 1 MiB that waited, for the mark of a cause. It missed an old doubt that was retried behind more than that.
The raise to version 4 now notes the last action and answer of each effect that is older than format 3, and a retry or an answer moves that number on. Nothing is searched.
The price is that an edit of such an effect also asks about actions of format 3 that have waited since the raise. The test is `TestADeployAsksAboutAnActionOfFormat2BehindABacklog`.
