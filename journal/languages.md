# Languages, and real fields for devices

**A program names the version that it was checked at. Every host builds it by that version's rules, and a deploy is the only thing that moves it on.**

## The problem

Each host compiles the stored text, and must arrive at the types that were deployed. So the types of devices could not gain a field. A message's stamp, an answer's age and
an order's cause were nested in one byte string behind marks, a sensor's failure was an `oversize` that was false, and the ledger knew a notice by its last byte.
A new check also applied to running programs: one with the layout `YYYY-MM` lost that component at the upgrade.

## Old programs

Comparing every message that a build can give with those of the last release found two new checks, of layouts and of bodies under a form's or XML's type.
Reading the changes found a new refusal of old brokers, and two changes in what is sent. [The manual](../docs/upgrading.md#programs) says what each does now.
A stored `migrate` keeps even a bad layout, since it runs whenever old state is read, and a failure would drop that state.

A rollback uses the Body's language, and not the kept program's. The old language would narrow the types again, and so discard what waits.
The price is that a text with a new mistake must be mended before it can come back.

## Getting from the old types to the new

| Option | Why not |
|---|---|
| New types without `request`, and a converter in the ledger | Every replica would need the devices' code, and its verdicts would depend on it. |
| Wait for the values to drain | A doubt can wait for months. |
| **Only add optional fields** | Chosen. The existing widening carries the values over, and `device/former.go` unfolds them as they are read. New values have one null byte for `request`. |

The wider types first counted as an edit of every device, which would have cost a `request` its present value and asked about old actions. A device's fingerprint is therefore
made from its first types. An action that was under way would also have had its answer refused for its type, so the judge now widens it.

| Saving and opening one MQTT message, in two runs | Time | Saved |
|---|---|---|
| Folded, as an old program now does it | 2.7 and 2.9 µs | 58 bytes |
| Fields | 1.9 and 2.1 µs | 58 bytes |

The command is `go test ./internal/lang/kinds/device -bench Saving`.

## Facts about old data

The plan was to note them all at the raise to version 4. That works for what the ledger knows: [a source's first name](bugs/upgrade-drops-mqtt-session.md),
[which actions are old](bugs/upgrade-misreads-waiting-action.md) and [signed zeros](bugs/upgrade-orphans-keys.md). [A block's stamp](bugs/unstamped-payload.md) and
[whether a window gathers](bugs/upgraded-window-slides.md) need the compiler. The first deploy after the raise meets the same program, so it notes those.
They were first a field of `component.Instance`, which took 200 loaded components to 155 KiB, past their test's 150. The processors now answer for themselves.

## What stays packed

A queue's counts are a list of numbers whose later positions are optional, and an MQTT receipt is a fingerprint and a count in one integer. Both are a component's private state,
which nothing else reads. Fields would change the state's type, so the first deploy would convert and list every window, delay and `mqtt_in`, and old programs would still need the positions.
