# A program's cost is counted before it is paid

**One budget of counted memory and steps covers a whole program, in `check`, in a deploy and on each member that loads it.** The text is
screened before it is parsed, and a WebAssembly module is weighed before it is compiled. A host checks one program at a time.

## The problem

Each part had a limit and their product had none. A constant could take 2 million steps, and a group could repeat it 10,000 times.
Every member loads the whole program, so 2.4 KB of text took each to hundreds of MiB, and a chain of constants overflowed a host's stack.

| Option | Why not |
|---|---|
| Watch the heap, or a timer | Hosts would disagree on whether a program is valid, and the heap is shared with other Bodies. |
| Compile in a child process with a limit | The result is closures, which cannot come back. Each member would still pay. |
| Build only the components that a member runs | It spares a board, but not the host that checks, and a takeover would wait for a build. |
| A limit for each of constants, patterns and connections | Their sum is what matters. |
| **One counted budget** | Chosen. It is deterministic, and the refusal names the place where it ran out. |

## Measured

Peak resident memory of `bodyline check`, one run each. The inputs are those of `program/cost_test.go`. The harness's floor is 45 MiB.

| Program | Now refused at |
|---|---|
| 200 uses of `contains(range(100000), value)` | 97 MiB |
| 2,000 patterns of `\pL{1000}` | 45 MiB |
| 3,000 outputs of 3,000 sources | 96 MiB |
| A list of 8 MB | 55 MiB |
| A chain of 40,000 constants | 175 MiB |

10,000 components with an expression each still pass, at 194 MiB. Most of that is HCL's tokens, which is why words are limited as well as bytes.

## Found by trying other shapes

Reading our own code missed these, since they are in the libraries.

| Input | Cost before | Cause |
|---|---|---|
| 570 KB of `$$ ` in one text | 279 s of CPU | HCL joins the pieces of a text one by one, copying each time. A long heredoc took 50 s. |
| 100,000 of `[*]` | 927 MiB of stack | What follows a splat is parsed inside it, and the screen let the bracket close. |
| 2,000 unknown names among 60,000 | 11 s | Each looked for the nearest. Checking now stops at the 20 mistakes that are shown. |
| A module of 15 bytes | The process died, asking for 288 GiB | wazero allocates each list at the length that the module states. |
| 500 locals across 2,000 loops, 22 KB | 376 MiB | Each variable gets a parameter at each join. |
| 100,000 nested blocks | Over 40 s | Quadratic in the depth. |

A module's weight is its bytes, plus each function's variables times its branches. Branches are counted by byte value, without decoding, which
can only count too many. The first limit, 32 million, refused an honest Go module of 15.8 MB that weighs 35 million, so it is 48.

## What is left

The weight is an estimate. The worst modules that were tried and still pass took about 200 MiB, and one function at the limit of its size could take twice that.
What components take while they run, such as the sum of their `memory_mib`, is not part of this budget.

## What a small module saves

| Guest | Size | Compile | One call |
|---|---|---|---|
| `news.wat` | 257 bytes | 2 ms | 9 µs |
| `go/main.go` | 1.9 MB | 670 ms | 14 µs |

These are rough: one run of `go test ./internal/lang/kinds/wasm -bench .` on a busy 32-vCPU AMD EPYC VM.
