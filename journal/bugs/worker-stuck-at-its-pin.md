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

## A secret that has been replaced

A secret that had been replaced was no longer hidden, if the worker brought it out of its state. The host no longer had it.

**Fix.** In a program of version 6, the state of a worker with secrets is stored beside a list of those that its texts contain (`resident.Guarded`). Each call hides these too, on any host, and an answer keeps only those that are still in its state.
The worker and its `migrate` see the state alone. A conversion carries the list over, and adds or removes it when a deploy gives the worker its first secret or takes its last.

| Design that lost | Why |
|---|---|
| Keep the former secret on the host | A secret that its owner has replaced or removed would stay on every host's disk. |
| Keep its length and a keyed hash | The key lies beside it, so a PIN or password can be guessed from that. A hash finds no escaped spelling, and a host that joined later has none. |
| Hide each text of the given state in errors | It misses a secret that is only a part of such a text, and any that the worker emits. It also garbles causes that hold no secret. |
| Mark the places within the state's own texts | A `migrate` would see the marks, and could cut them. |
| Carry the list by rewriting the text of `migrate` | This was built. The inner expression lost the type that was wanted of it, so one that gave an enum no longer compiled. |

**What is not listed.** A PIN that is stored as a number looks like a count, and to list it would put the PIN of every worker that counts past it in the log. State from before that deploy gets its list with the next answer that stores it.

**Tests.** `TestAWorkersErrorShowsNoSecretThatHasBeenReplaced` and `TestAReplacedSecretStaysHiddenThroughAnswersAndEdits` failed before.
