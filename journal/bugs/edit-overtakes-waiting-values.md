# An edit changed what waiting values had yet to meet

**Found by** [the simulator's story of edits](../edits-under-test.md), in 11 of its first 100 seeds.

**How it showed.** Values waited at a `map` whose host slept. A deploy asked nothing, though it did one of these.

| The edit | What became of the values |
|---|---|
| Another expression in a block ahead of them | They were judged by it. With two such blocks, a value between them got what neither program gives. |
| Another body or header in an effect ahead of them | A press that was saved as "open" went out as "ring". |
| A connection or an effect ahead of them removed | They never arrived, unreported. One connection later, the deploy would have asked to discard them. |
| Any of those behind the Body's broker, or a new `mqtt_in` of the program's own topic | The same. |

**Cause.** The deploy looked for particular harms: a new connection, a rewired `by`, an effect edited together with a block before it. That an edited block takes its backlog was thought a feature, and a test required that nothing be asked.
But a Body promises the results of `bodyline test` however long values wait, and there they have passed before the deploy.

**Fix.** One rule, `preview.overtaken`: a deploy waits, and otherwise asks, if anything [from before it](../deploy-frontier.md) has yet to reach a block that it rewrites, disconnects or removes. A present value that is still owed counts too, and the way leads through the Body's broker.

A block's `Config` also changes with its needs, connections and types, none of which alters a result. So from version 7 a block has a `Sense`, a fingerprint of only its expressions and constants. The deploying host compares that under the variables' former names, and says `Rewritten`.
Against a program of version 6 it goes by `Gist`, unless the block reads other types. A block with a retired setting, a history and a source are not asked about.

| Other option (argued, not built) | Why not |
|---|---|
| Let waiting values finish under the old program | It is the right answer, but two programs would have to run at once, on one state. It would also bar the owner from mending an expression for its backlog. |
| Only say so in the dry run | A script would go on, and a warning is no fix. |
| Ask at any change of `Config` | Moving a block to a host that is awake would ask, and so would a wider input. |
| Work out the old block's sense when it is loaded | Every start of a host would pay for what only a deploy needs. |

**Cost.** During an outage more deploys ask, and a script that makes them needs `--yes`. Each inner block's stored form grows by 27 bytes. In a busy Body such an edit takes a further try or two.
Fifteen tests had required no question for a block that was rewritten or disconnected ahead of waiting values. They now require it, and still check what a confirmed deploy gives.

**Values halfway.** A value that enters while the deploy is being tried may meet either program. At first it could also meet one block of each, so one that has passed a changed block now counts as earlier, however late it came.
That replaces two rules for effects alone, `misreading` and `reset`. Its cost is that two edits on one path ask if [the stretch between them never empties](deploy-asks-on-paths-that-never-empty.md). `TestADeployWaitsForALaterValueThatIsBetweenTwoOfItsEdits` failed before.
A value that sits in a `delay` between two edited blocks still meets both, as it does in a case.

## Present values that are owed

Later seeds showed more ways, all in a second deploy that came before some block had first run.

| Seeds | How it showed | Now |
|---|---|---|
| 169, 643, 1695 | An effect or output was removed or rewired before it had taken its present value, and never got it. | It asks, as for a waiting value. |
| 771 | A new `combine` had yet to take the inputs' last values. A further reader got none, or got one that its dry run had not named. | It asks (`lacksPresent`). |
| 4259 | A reader that had yet to run did not count as having heard a source, and so acted on it again by a second connection. | It asks (`unheard`). |
| 346 and 871, once seeds drew new inputs | A `request` or a variable that had yet to run passed an earlier deploy's present value to a reader that was added meanwhile. | It asks, as for a waiting value. |

## A source that is read in another way

At seed 102397 a variable's `get` became its `from` too, and the waiting requests for its value set it. The deploy took the connection for one that it had, since it compared only the sources.
It now compares what each is read for, in one place for both gained and lost connections (`preview.rewiring`).

An independent tester (a model) then found two more edits that asked nothing. A `combine` whose fields were swapped or renamed gave waiting values in the other field, and so did a `parse` with another `type`.
The first had kept its connections, and a type was no part of the `Sense`. A slot's name now counts as its use, and a type counts unless it only declares a result or a state.

## A variable that moves a timer

At seed 206226 a new value of a variable waited, which would have ended a `debounce`'s running wait before the deploy removed that block. A value on its way to a slot had not counted, since it makes nothing emit. It now does if the block has timers (`leadsOn`).

## Effects that a dry run did not name

Seed 3600 had an effect behind the program's own `mqtt_in`, which a present value set off through the broker. Seed 4349 had one behind a variable that had yet to begin. The dry run now follows both (`preview.flow`), also for retained messages.

**Tests.** `TestEditsWhileValuesWait`, and those of `runner/edit_overtaken_test.go`, which failed before.
