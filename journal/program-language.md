# The program language

**Programs are HCL, of which only the parser is used. Types are checked and work is bounded by our own compiler.**
Its closures were replaced by [a register machine](evaluator.md).

## The problem

People edit a household's program by hand, and a mistake that is accepted is worse than one that is refused: the heating
stays on and nothing says why. The language also sits on the hot path (500,000 inputs a second through eight components)
and is loaded once per member, of which a fleet has 60,000. So it had to keep the meaning of what was typed, find type
mistakes before anything runs, bound the work per value, and be small and fast.

## Options

These figures come from throw-away prototypes made before the project began (Go 1.26, a shared 32-vCPU AMD EPYC VM).

| | Three-field fold | 200 expressions | Types | Bounded work |
|---|---|---|---|---|
| YAML with CEL | 600 to 1,100 ns | 560 KiB | Static, with holes through `dyn` and mixed lists | Yes; the run-time limit took the fold to 1,785 ns |
| expr-lang | 1,280 to 1,650 ns | 820 KiB | Output records unchecked; overflow wraps | A nested loop ran for 2.2 s unstopped |
| HCL's parser, our checker, closures (integers only) | about 20 ns | 45 KiB | Ours to write | Ours to write |

YAML with CEL came first, and lost on meaning before it lost on speed. An expression inside YAML passes through two
grammars, and the outer one changed it without a word: `when: ! value.open` became a tag and lost its negation, `"21"` reached
CEL as a number, and text was cut at `#`. `a ? b : c` did not parse at all. HCL has one grammar for both structure and
expressions, with positions and a formatter. Its evaluator is dynamically typed, so only the parser is used.

## What was built

- A value is 24 bytes and carries no type. Records are fields by position, in the order of their names, so two records
  with the same fields match without conversion. Each value knows its size, which lets an expression that builds a huge
  value out of shared parts be refused without walking it.
- An expression was a tree of closures, and is now [code for a register machine](evaluator.md). Failures travel by panic to one `recover`, so operators return only a value.
- A fold's state type is the fixed point of `start` and `next`. Taking it from `start` alone would make `sum = 0` an integer
  and the commonest fold a type error.
- The log stores the checked shape beside the text, and a host builds each component against the shape's types. A host
  without some custom kind can therefore still run everything downstream of it.

## Measured

One run of `go test -bench .` in `internal/lang/value`, `internal/lang/kinds` and `internal/lang/program`, on the same kind of VM while it was
heavily loaded. `FromJSON` moved between 260 and 560 ns across runs, so read these as within a factor of two.

| | Time | Allocations |
|---|---|---|
| A 64-byte reading: JSON to binary; binary to JSON; binary to value | 530; 260; 150 ns | 0; 0; 1 |
| Filter with two conditions | 54 ns | 0 |
| Map to a two-field record | 137 ns | 1 |
| Keyed fold with `emit`, on a map in memory | 346 ns | 2 |
| Window of 10; of 10,000, per value | 0.7; 1.4 µs | 6; 9 |
| Sliding window of 10; of 1,000 | 1.9; 29 µs | 30; 106 |
| Check; load 200 components | 16; 13 ms | |
| Check; load 10,000, in chains of 8 | 620; 590 ms | |
| Check; load 10,000, in one chain | 720; 490 ms | |

Two hundred loaded components keep 87 KiB (`TestLoadKeepsNoSyntax`).

## Wrong guesses and what is left

- The prototype's 20 ns did not survive general values. One three-field record expression takes 200 ns, including its allocation;
  reading a single field takes 24 ns, which is the fixed cost of an evaluation. That is still three to five times
  faster than CEL was, though not measured in the same run.
- Writing JSON through the tokenizer library's writer made it escape to the heap: one allocation a value, and five after a
  first attempt to avoid it. Only text that needs escaping goes through it now, and there are none.
- HCL does not tell `21` from `21.0`, so numbers are read from the source text. It also reads `count-1` as one name, which the
  checker explains. Its parser recurses without a limit, so the tokens are screened for depth first.
- A sliding window first read each of its values from a key of its own, for every new one: 140 µs and 1,904 allocations for 1,000. It now packs
  each 32 into a page, which writes every value twice, and it is still the slowest thing in the table, since it emits the whole list.
