# A Body's share of memory did not bound its calls

**Found by** the developers (models), who listed it in [the entry on credit](../credit.md).

**How it showed.** `allow memory` bounded buffers and modules. An expression could still build about 24 bytes for each step that it is allowed, which is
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

The results of [many calls together](many-large-results-kill-host.md) are now bounded, and so is [what a module emits](wasm-outruns-its-limits.md).

**The choice.** A host that meets a call which is too large can fail the value, which another host would have passed, or leave it waiting in silence, or exceed its share. It did the third, since the others are a wrong answer and a hang.
That overlooked placement. To make a call's worst case a need, as `memory_mib` is, was argued and not built: the worst case is 50 million steps of 24 bytes, so any program that makes a list would need 1.2 GB.

**Fix.** The need is found as the call runs. Loops, `range`, records and decoding count bytes before they take them, and other functions count their results. A call that passes the share is dropped with no effect.
Its host then says that it cannot run the component, so the next plan moves that, or refuses it with the true reason. A larger share or another program gets a new try. Arithmetic costs no bytes, so the last row above now passes.
A later Body's share is a quarter of the machine by default.

**What is left.** The count is an estimate, and includes garbage. A function that counts only its result can pass the share by that one result before it is stopped.

**Cost.** Without a share, one comparison for each function call. `BenchmarkInput/reference` took 392 to 464 ns before and 309 to 429 after, in three runs each on a busy machine. It was not timed with a share.

**Tests.** `TestACallStaysWithinTheBodysMemory`, `TestAValueThatHasNoRoomToBeReadWaits`, and on a real host `TestAValueThatNeedsMoreThanABodysMemoryWaitsForMore`.

**Calls at once.** The bound was for each call, and a Body runs up to two long calls for each core. A host now runs only as many of a Body's long expressions at once as would fit its share at 1.2 GB each, and at least one.
One budget that all draw on as they go was weighed, and not built. Two calls that each fit could then both be dropped half done, again and again.

The cost is that a Body with a share under 2.4 GB uses one core for its long calls, which wait for each other. A long call is one of over 125,000 steps.
`TestLongCallsThatCouldPassABodysMemoryTogetherTakeTurns` failed before, with four calls at once in 32 MiB. A call that began under an earlier plan is not counted while it ends.

In `d38684aa` the present values of a deploy took turns too. An independent tester (a model) found that a new siren then stayed silent for over 30 s beside three slow rules.
So they did not wait, and neither did modules. A tenant could then take its share once for each. `TestPresentValuesDoNotWaitForTheTurnOfALongCall` failed before.

**Calls that skip their turn.** The JSON that a module or worker is given, and the values that it emits, were not counted at all. Both now are, the latter before they are parsed.
Such a call, or a present value, starts at once, but with only a small room: an eighth of the bound, divided among all that could run so. One that outgrows that is dropped, and made again in turn, with the other seven eighths. Its component goes on taking turns until its calls are small again.
So the counts of all calls add up to no more than the bound, no two calls can drop each other, and a siren's present value still waits for no slow rule. Short expressions run on the Body's loop, one at a time, and a long call's count begins with the most that one of them can build.

The cost is one wasted start for a large call. A large present value now waits its turn, and those behind it with it.

`TestModulesThatCouldPassABodysMemoryTogetherTakeTurns` failed before, with four modules at once, and so did `TestWhatAModuleEmitsMustFitTheBodysMemory` and `TestALargePresentValueWaitsForItsTurn`.

**Workers' lines.** The line in which a worker answers, of up to 32 MiB, was read before it was counted, and a tenant that may run commands can have many workers.
An independent reviewer (a model) had five write 20 MB each under a share of 32 MiB. Each worker also kept its buffer and its last answer for good.

A line of over 64 KiB is now kept only within the room of the call that is under way. Of any other, the host keeps the end, the size and whether it was the answer. An answer without room drops its call, as any result that is too large does.
In a bounded Body, the collector may also take a long last answer once its call is over.

| The host's growth, in three alternating runs | Before | After |
|---|---|---|
| Five unfinished lines of 20 MB, with a share of 32 MiB | 194 to 205 MiB | 2 MiB |
| Twelve answers of 8 MB at once, with a share of 16 MiB | 297 to 357 MiB | 45 to 47 MiB |

Both include garbage, and the second is with `GOGC=100`. The cost is that a worker is asked again, in turn, when its answer outgrows the small room. The second test took 1.6 to 1.7 s all the same, as before. A Body without a bound asks only once.
A first version grew each line by `append`, and copied each end afresh. Under 30 MB was in use, but its garbage took the second row to 103 MiB under load, and the first to 106 MiB under the race detector.
To stop reading until there is room was argued and not built. It needs a second budget, and a worker's `timeout` would run while it waits for another's line.

`TestTheUnfinishedLinesOfWorkersFitTheirBodysMemory` and `TestTheLongAnswersOfWorkersTakeTurns` failed before.
