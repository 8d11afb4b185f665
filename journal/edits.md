# Editing a running program

**Decision.** A deploy takes a picture of the present values at its own position in the log. Each changed component works out its
inputs from that picture, on scratch state, inside its first step. Saved data is never rewritten by a deploy: it is converted as it is
read. The code is `internal/core/handover`, which the ledger, the runner and test cases share.

## The problem

A connection that a deploy adds starts at the head of its stream. A `variable` emits when it is set, so a gate that was added later
stayed shut until someone set it again. On five host processes and Mosquitto, with `examples/motion-light` and a boiler behind a `combine`,
all first run by `1453994`:

| After adding a room and a heating zone | Edited by `1453994` | Upgraded, then edited |
|---|---|---|
| Motion in the new room | nothing | lamp `ON` |
| A reading from the new zone, while another is cold | boiler `OFF` | boiler `ON` |
| The deploy | asks to discard "4 bytes" | asks nothing |

No test saw it: every case was a first deploy, and the simulator's deploys changed only a branch without data.

## Present values

Only the last option was built. Each of the others fell to a counter-example on paper.

| Option | Why not |
|---|---|
| Kept components emit again | Their kept readers act again. |
| Replay the last value of every stream to new readers | Values that are consumed within a step are never written, and format 1 has none. It also replays button presses. |
| The deploying host reads the state, and puts values in the record | The state moves between the read and the record. Making it a condition starves the deploy on a busy Body. |
| The new component reads the variable when it starts | It may start hours later. It would see the newest value, then the older ones queued for it. |
| Inject into the first new component, and let it flow | A gate on another host races the value. If the gate is told too, a `combine` emits twice. |
| **A picture at the deploy; each component rehearses what lies before it** | |

Primes are due while the component's version is the one in the picture. So they are given once, with no record of their own, and the fence
that guards every step guards them. No verdict depends on the picture, so the leader's tip needs no state.

A kind says three things: how its state gives its present value (`Present`), which inputs it only remembers (`Latest`), and whether it merely
postpones (`Passes`). Only standard kinds are rehearsed, or the answer would depend on which host has which kind.

### What may act

The first rule was "new components act, kept ones only remember". It makes a house worse: a new `threshold` takes the present temperature
and turns on, the kept `combine` behind it remembers that silently, and no later reading makes the threshold speak. The room stays cold.

The rule that stands follows *origins*, the kept components that have a present value. A value acts if it stems from an origin that reached
nothing downstream under the old program. Otherwise it fills slots only, and a component such as a threshold is left unprimed, to speak at its next value.

- The last value of an input or source is kept (1 KiB at most) but never acts: nothing says whether it was a state or an event. This costs one walk
  over the lengths in each inbox chunk, which has not been timed.
- Wrong guess: that a gate's output stems from its `by`. The preview for the added room then warned that the lamp would act, and a gate put
  before a kept output made it act again.
- Wrong guess: that a new variable needs no help, as it emits when it begins. In 6 of 300 seeds a gate that came in the same deploy took values first. It
  now starts from the variable's first value. A `combine` does not, or it would emit twice. A Body's very first deploy was left out at first, and kept the race; it now has a handover too.
- A second deploy forgot a present value that a kept component had yet to act on, since the connection no longer looked new. It now stays owed, [with its
  picture and that picture's program](bugs/second-deploy-resets-fold.md). Treating that connection as never heard was rejected: a rollback would then have acted a second time.

### Keys

A keyed component stands at one value for each key, and the picture holds them all, up to 1 MiB of state in one deploy. Past that the deploy is refused
unless the owner confirms it, like any other loss. The verdict needs only the sizes in the metadata. On three host processes, one of them killed just after the deploy,
a threshold with 140,000 keys (985 KiB) gave each key once to a new output and a new `held`, and none to its old reader.

The harder half was that state is not the value. A threshold for each room saves a bool, and emits `{ room = value.room, on = state }`.

| Option | Verdict |
|---|---|
| Save the last emitted value under each key | A second write for every value of every keyed fold, for an edit that may never come, and nothing for state that is already saved. |
| **Rebuild `value` from the key, if `emit` reads only the field that is the key** | Chosen. It costs values nothing. The check is on the syntax: compiling against a smaller record would accept `"${value}"`, and answer wrongly. |
| No limit: the reader fetches pages of the origin's state | It would see newer states before the older values queued for it, so the ledger would have to copy each key on its first write. Not built. |
| No limit: the origin stands still until its readers are primed | A reader whose host is away would stop paths that the edit never touched. |

Keys have no order in time, which has two consequences. They fill a slot only if one is left, as behind a filter. And a new component with state shows only its last
value for each of its own keys: a fold over three rooms would otherwise switch the boiler off for the first, warm one, and on again for the second.

## Converting

| Option | |
|---|---|
| Rewrite state when the record is applied | Holds all of it in memory on every replica, stops the Body meanwhile, and makes replicas agree on float arithmetic. Not built. |
| **Mark each stored value with its layout, and convert on reading** | The first byte of stored state was always 1, so format 1 is layout 1 as it stands. |

The price: a `migrate` can fail long after its deploy. The old state then goes to the error stream and the key starts afresh, since failing
every later value of that key could be mended only by discarding all keys. The expression's text is stored, so it may use no `const` or `param`.
Streams are converted inside `Ledger.Read`, so feeds, quotes, doubts and clients never meet the old type.

A format 1 shape has only a digest of its state's type and key. The deploying host has the old type from its built program, puts it into the new layout's
text, and compares digests: equal means that the key is the same. That finding travels as `shape.Edit`, which names the program that it holds for. A record
without one is of format 1, and is judged as it was.

`migrate` is used only when the type changes. "Whenever its text is new" would allow a change of unit, but deploying an old file would then apply it twice.

## Which component continues which

At first the ledger matched the two programs by names and `renamed_from`. The deploying host now writes the answer into the record (`Edit.Was`), and for a rollback takes it
from a [lineage](bugs/rollback-forgets-senders.md) that the ledger keeps for each archived program. It also compares meaning before types: whether a `migrate` has run, which records a
key is made from, and which source each slot holds. None of that could go into the fingerprints, since a host refuses a stored program whose fingerprints it does not reproduce.

## What the simulator catches

The story `live-edits` renames, migrates, widens and adds to a branch that checks its own numbers, with a fault around each deploy. Each part was removed by itself
(`bodylab sim --story live-edits --seeds 1-100 --max-failures 0`):

| Without | Seeds that fail, of 100 |
|---|---|
| priming | 98 |
| the version check, so that each epoch primes again | 98 |
| carrying primes that are still due into the next deploy | 65 |
| widening of waiting values | 13 |
| holding back a present value when older ones are queued | 6 |

## Left

- Keyed state past 1 MiB is not handed over, and the deploy asks first. Nor is what needs more of the last input than its key.
- A rollback goes on from present state. Bringing back old state would mean keeping a copy for each deploy, and deciding what the values since then mean.

## Each kind of edit in full

`--dry-run` only prints that list, and also needs a majority. A deploy asks before it discards anything; without a terminal, give `--discard a,b` or `--yes`.

Most edits keep state, timers and waiting values. A running wait keeps its deadline, and a `window` that gains a `for` counts it from the deploy. A `script` that gains a `deadline` works it out for each key first.

| Edit | What happens |
|---|---|
| A `window`'s `count` or `sliding` | What it has gathered leaves with its next value or deadline, in lists within the new `count`. |
| A [wider type](../docs/programs.md#types), more enum members, a new optional field | Values are converted, and clients must connect again. The deploy asks if a state might outgrow the limits, and is refused while a waiting value might pass 32 MiB. |
| Any other change to the state's type | It needs `migrate`. |
| The name | It needs `renamed_from`. The new name must be free, so a swap takes two deploys. |
| Both where payloads come from (`url`, `topic`, `file` and the like) and how they are read (`payload`, `path`, `emit`, `zone`) | Readings and answers under way go to `errors`. |
| The kind or the `key`; a connection removed; a tighter `keep` | State and waiting values may be discarded. |
| A new field in a record that the `key` uses whole | The state is discarded. If no key changes, `migrate = state` keeps it. |
| The source of a gate's `by` or a combine's field | It starts from the new source. The old one's value stays only if that now feeds another field. |

## Edits that wait for the old program

For these edits a deploy gives the old program 3 seconds to finish the values that wait, and otherwise asks. No value is lost if you confirm, but to keep their meaning, deploy once they have passed.

| The deploy | If you confirm |
|---|---|
| Joins two paths from one source | One path's values all come before the other's. |
| Moves a component whose timer is overdue, while values wait at a join after it | Timers that were due together can swap. |
| Gives a gate's `by` or a combine's field another source | Waiting values are judged by the new one. |
| Edits the path to a `by` or field that is new, or whose source has a backlog | It can keep an old result until its source next changes. |
| Gives a component one present value through a join, and another by a second connection | The first can pass waiting values. |
| Hands over keys' present values behind more than 32,768 values or 4 MiB | A new reader gets only the waiting keys, and others when they next change. |
| Edits an effect's expressions and a component before it | Old values meet new expressions, and can send what neither program would. |
| Edits an effect's expressions and its address | Actions that wait or are in doubt go to `errors`. |

In a program from before version 5, a key's present value can come twice instead, and a `by` or field that gets those of two deploys together can keep an old result.
Actions that were queued before format 3 send what the old expressions gave to an edited `url` or `command`, and after a change of type, `request` in `emit` can be another value.

## Present values in full

A *present value* is what a component stands at. A new component or connection starts from those, so a door that is added while the alarm is armed is guarded at once.
It takes its place in [the order](../docs/order.md) like a value saved at the deploy, except that a new `by` or field is filled first.

- **A `variable`, `during`, `combine`, `changed`, `threshold`, `fold` or quiet `watchdog` has one,** and so may a [Go kind](../docs/custom-kinds.md). Since only the last input's key is saved, a fold with `when` has none, nor has an `emit` that reads other fields, or a `changed` whose `by` and `key` leave fields out. The deploy says so.
- **It passes through** an idle `delay` or `debounce`, and components without state whose sources all give the same one, but not a `rate_limit`. A component with state or timers passes it to all its readers or none, and the deploy asks if any go without.
- **With a `key`** there is one for each key, in order, less those that make an expression fail. They fill a `by` or field only if a filter leaves just one. The deploy asks if there is over 1 MiB.
- **A newly connected output or effect** gets it once, unless it has had that value. `--dry-run` names each effect that may act.
- **An edit on the way to a `by` or field** fills that again, unless a block on the way reads `now` or a variable, so that no old reading is judged by today's variables.
- **A component that cannot run yet** gets its present values when it does, on the connections that it still has, for up to 64 deploys and 4 MiB.

The last value of an input or source, up to 1 KiB, only fills a `by`, a field or a variable. An edited source gives none, as the deploy says, unless it keeps its broker and topics, or its `file` or `command`.
An `mqtt_in` keeps the last message that counted even through a change of broker, and later deploys read it in the present format without warning. If the brokers' formats differ, wait for a message before you add a gate.
