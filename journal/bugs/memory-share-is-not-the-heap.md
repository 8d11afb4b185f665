# A Body's share of memory does not bound its calls

**Open.**

**Found by** the developers (models), who listed it in [the entry on credit](../credit.md).

**How it shows.** `allow memory` bounds buffers and modules. An expression may still build about 24 bytes for each step that it is allowed, which is
48 MB for a small value and more for a large one.

**Cause.** All Bodies share one Go heap, and the limits on work are the same on every host, so that a value fails everywhere or nowhere.

**What was tried.** What could [grow without paying](wide-record-kills-hosts.md) now pays, and [a module cannot hide its
size](wasm-escapes-allow-memory.md).

A limit that follows the host's share was built, and taken out again. It gave each call one step for every 24 bytes of a share of 13 MiB. It did not hold the share, and it failed calls that fit:

| Expression | Allocated without it | With it |
|---|---|---|
| 250,000 pairs | 34 MiB | 17 MiB, and failed |
| `range` of a million | 69 MiB | 69 MiB, and failed |
| Arithmetic on 50,000 numbers | 3.5 MiB | 3.5 MiB, and failed |

Counting bytes in each function would spare the last row. It would still count garbage, and leave the choice below.

The results of [many calls together](many-large-results-kill-host.md) are now bounded, and so is [what a module emits](wasm-outruns-its-limits.md).

**Why one call stays unbounded.** A value within the stated limits has a million items, which take 24 MB before any expression runs, and a share may be smaller. Its host can then do one of three things.
It can fail the value, which another host would have passed. It can leave the value waiting, which stops the path for good if no host has more. Or it can exceed the share for the length of the call.
The first is a wrong answer and the second a hang, so it does the third.

**Test.** `TestACallStaysWithinTheBodysMemory`, marked as expected to fail.
