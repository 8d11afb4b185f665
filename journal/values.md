# The cost of one value

**[The evaluator](evaluator.md) has replaced the closures, cells and side desks of this page. The arena stands, and now has short lists too.**

Two targets hung on the work that is done for each value: 20 µs of CPU per input with 60 Bodies, and a peak of 500,000
inputs a second. Profiles showed where it went:

- A reference input made six records, 768 bytes, and all but one died within the round.
- Each cached key was three objects with pointers, which the collector scanned again in every cycle.
- With many Bodies, a component sees about five values and is then cold again. Time went on following pointers from
  closure to closure, not on arithmetic.
- At the peak, two thirds of the one busy loop was the runner.

## Results

Three alternating runs on one idle 32-vCPU AMD EPYC VM. *Before* is `f4db3f0` with this page's commits reverted, and
*one loop* is `f4db3f0` with `maxWays = 1`.

| Figure | Before | One loop | Spread |
|---|---|---|---|
| Runner alone, one Body, ns an input | 2,168, 2,611, 3,038 | 1,527, 1,246, 1,183 | |
| Runner alone, 60 Bodies, ns an input | 3,793, 5,247, 4,490 | 2,894, 3,165, 2,696 | |
| Its allocations for an input | 6 | 0 | |
| CPU per input with 60 Bodies, µs | 30.8, 33.7, 33.3 | | 27.2, 24.9, 24.9 |
| The client's part of that | 8.9, 9.8, 9.7 | | 7.9, 7.1, 7.2 |
| p99 with 60 Bodies, ms | 101, 99, 100 | | 87, 87, 85 |
| Peak, thousands of inputs a second | 284, 284, 208 | 328, 284, 328 | 525, 438, 481 |

    go test ./internal/core/runner -run - -bench Input
    bodylab bench --losses 0 --duration 3s --warmup 2s --bodies 60
    bodylab bench --losses 0 --duration 0 --peak --peak-step 1200ms --rate 350000

Neither target is met. The runner is twice as cheap when warm, but only 1.5 times when cold. On a second VM, 500,000 a
second for 3.5 s was too much in all three runs, and about 400,000 a second were saved.

On a shared machine, the random `mixed` program went from 9.1 to 4.6 µs warm, from 14.1 to 6.9 µs cold, and from 26
allocations to none. A loaded reference program takes 100 KiB, and took 113.

## Records come from an arena

A record is made in the round's arena, whose blocks all Bodies share and so tend to be in the cache. One bit in a value
says that some part of it is there. Whatever outlasts the round is copied out by `Keep`, which visits only the marked parts.
There are three such places: a window's waiting values, large state, and what a custom kind is given.
`TestNothingThatIsKeptChanges` fails if any one of them is left out.

Lists and maps stay on the heap. A slice of a list is a new value over the same memory, and would lose the mark.

Small state is now held in its stored form, inside its cell along with its key, and decoded for each use. State over 256
bytes stays decoded, or a table that is only read would be decoded for every value. State that holds text gets a buffer
of its own, since a value read from it may still wait in a window when the cell is next written.

## Expressions

Variables, their fields and a constant on an operator's right are read in place, not through a closure each. A `Value`
went from four registers to three, so an operator's arguments never touch the stack. A call has an `Evaluator`, and no longer takes one
from a pool for each expression.

**This alone gained nothing that could be measured**: 2.6 µs against 2.0 on a shared machine, where the noise was as large. It was
not timed apart on an idle one, and stays for its memory and because the arena needs the `Evaluator`.

Expressions are still a third of the cold runner, mostly cache misses between closures. One flat array for each expression
was sketched and not built: by counting cache lines it would save about 2% of the CPU with 60 Bodies.

## The client and the checker

| Change | Effect, on a shared machine |
|---|---|
| Punctuation, plain strings and short integers are read in place; `jx` reads the rest and explains bad syntax | `FromJSON` from 400 to 536 ns, to 203 to 287 |
| Field names are quoted once for a type, and text is searched eight bytes at a time | `ToJSON` from 152 to 218 ns, to 105 to 143 |
| One copy of each parsed type in a process, held weakly; one lock for a send; a batch starts at the size of the last | not timed apart |
| The oracle's state has no pointers, and deliveries are parsed without a copy | not timed apart |

The old and new JSON code were fuzzed against each other for 250,000 inputs. They accept the same texts and give the same
bytes, and the same errors for all that is not bad syntax.

## Spreading a round

Cheaper values alone moved the peak little, so a busy round now runs on up to four cores. Components that are joined by
streams form an *island*, and islands are dealt out by their waiting work.

There are no locks. A side desk may touch only its own islands. A call that needs anything common (a key that is not
cached, a timer, the error stream, bulk) is undone, as one that misses a key always was, and made again on the loop. So
a step does not depend on how threads were scheduled, and the simulator and the model test run the same code in turn.
The price is that components which set a timer for every value, custom kinds, and a program that is one island gain nothing.

The host spreads only after a round of 512 calls, at a million calls a second or more, or after one of 16,000. The reference
load makes 40,000 a second, so it spreads only when catching up.

| Design | Result | Kept |
|---|---|---|
| Side desks share half of a round's room and time | On a shared machine they filled up, and up to two thirds of the calls fell back to the loop | no |
| They share a whole round's room, and the loop keeps its own. Each input gets twice its share, times the number of ways. | Offered 500,000 a second for 3.5 s, saved 1.38, 1.46 and 1.40 million; offered 600,000, saved 1.61, 1.48 and 1.66 | yes |
| No share for each input, so that the busiest can take 256 KiB | In the same runs, 1.34, 1.29 and 1.48 million; and 1.35, 1.43 and 1.37 | no |

The last was a wrong guess that the busiest input's share was what refused it. The losers were trial edits, and are not in the history.

What is left on the loop is decoding fed values, encoding the step, and leading: judging, compressing and applying. Once
an input falls behind, admission also reads its backlog from the state store on that loop.
