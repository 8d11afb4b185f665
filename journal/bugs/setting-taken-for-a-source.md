# Reading a variable changed what waited for an absent host

**Found by** an independent tester (a model), on order and deploys, with real hosts. The last two forms were found while fixing the others.

| How it showed | Cause |
|---|---|
| An entry delay with `wait = entry_time` raised the siren, though its cancel had been saved and was stuck. | The variable counted as a second source, and timers go on if a component has other sources to serve. |
| Smoke waited for a photo, because both paths put one variable into their text. Two gates with one `by` did the same. | The setting counted as a source that the paths share. |
| An `interval` with `every = pace` lost its host. Its watchdog stayed silent, and a `combine` stopped. | A clock was known by having no inputs, so this one's next tick counted as stuck. |
| A clock that follows two variables ticked past a stuck change of one. | As in the first row. |
| An entry delay fired though a keypad, which is an input of its own, had cancelled it. | Only slots told that a component judges one input by another, and `cancel` has none. |

**Fix.** No value stems from a setting (`IsSetting`), and a clock that follows variables is its own source, which waits for a change of any of them (`FollowsOnly`). Both go by what programs already store.
A `sequence` with `cancel` and a `variable` with `get` are marked as `Steered`, and [keep all sources in order](stuck-value-overtaken-before-a-gate.md) as a gate does. That takes a deploy at version 5.

**What lost,** on paper. To treat every `sequence` with several inputs so needs no mark, but one that sounds a siren for `[smoke, photos]` would then wait for a photo.

**Cost.** It does wait, if it also has a `cancel`. Such a block asks the leader before each batch.

**Tests.** Each in `runner/stalls_settings_test.go` failed before.
