# A worker whose count reached its PIN failed every later value

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** A worker had the secret `1234`, and counted in its state. Value 1,234 failed, with an entry in `errors`, and so did every later one.

**Cause.** Secrets are hidden in all of a worker's answer. The hidden count was no `int`, so the state stayed at 1,233, and the next value reached the PIN again.

**Fix.** A worker that stores its PIN and one that has counted to it print the same bytes, so hiding there can only guess. Its state is now kept as it is, and so is each number that it emits. Both are the work of the owner's own code.

Hiding nothing in `emit` was rejected. Traces never show a worker's state, but they show what travels on connections, and so does `errors` when a later component fails. So a secret is still hidden in each text that a worker emits, as in any command's answer.
The reason for a misfit is worked out from the hidden text, since it may quote only the start of a value, and half a secret would not be recognised.

The test then found the secret in `why`, whose first table has each component's state. Reports now leave out the state of a worker that has secrets.

**Cost.** A secret that a worker stores is in the log and in backups. A PIN that it emits as a number is seen by whoever may watch the Body.

**Tests.** `TestAWorkerCountsPastItsPIN` and `TestAWorkersSecretStaysOutOfErrorsLogsAndTraces`. Both failed before, the second because its state came back changed.

## What that fix showed

An independent tester (a model) found the state in three more places. `TestAnEditShowsNoSecretInAWorkersState` failed on each.

| Where | Now |
|---|---|
| A deploy quoted the state that it would discard. | It quotes no worker's. |
| A failed `migrate` put the state in `errors`, and so in `status` and `why`. | The cause quotes nothing, and the value has its secrets hidden. To leave the value out would lose the only copy of the rest. |
| Reports showed the state once `secret_env` was edited away. | That deploy asks. |

To store a reference in place of each secret was weighed. It would keep them out of the log too, but `secret set` would then rewrite the state, and with it any text that only happened to equal the old secret.
So a secret that has been replaced is no longer hidden, if the worker brings it out of its state. The host no longer has it.
That is still open, since a host could keep what it needs to know a former secret again. `TestAWorkersErrorShowsNoSecretThatHasBeenReplaced` is marked to fail.

These fixes were argued, and none was built:

| Design | What stands in its way |
|---|---|
| Keep the former secret on the host | A secret that its owner has replaced or removed would stay on every host's disk. |
| Keep its length and a keyed hash | The key lies beside it, so a PIN or password can be guessed from that. A hash finds no escaped spelling, and a host that joined later has none. |
| Hide each text of the given state in errors | It passes the marked test, but misses a secret that is only a part of such a text, and any that the worker emits. It also garbles causes that hold no secret. |
| Store, with the state, where the secrets of that moment lie in it | This would do, on any host, and keeps nothing that the state lacks. It changes how a worker's state is stored, and the marks must outlast each answer and a `migrate`. |
