# Traces

`why` gave counts, which cannot say why the light came on at three. An answer needs the single values on the way, hours later, after a host may have been lost.
Yet most values between components are never encoded, since a chain takes them through in registers, and that is what makes a Body cheap.

## Where a chain is joined

Only the last option was built. The others lost on paper.

| Option | Verdict |
|---|---|
| Replay the log when asked | The log is trimmed, and the state of three o'clock is gone. |
| Match values by their origins | `Coarse` leaves only a time, which all values of an entry share. That would be a guess. |
| Keep notes in each runner's memory | They die with the host, and describe steps that were never saved. |
| Store every note, and join them when asked | A sensor that reads each second makes about 13 MB a day, of which one reading matters. |
| Have each value carry its chain | Every chunk, feed and backlog changes, and each new runner must fetch the chains of its timers. |
| Notes in the step; each replica joins them, and copies the chain to where it rests | Saved atomically with the work. Runners read nothing, and no chain depends on another. |

A wait or a gate's slot is named only by its key, so a call without a note could leave a stale chain behind it. A runner therefore notes one *gap* at a component's
first such call, which voids those chains. Without gaps, the seeded test blames value 577 for the output 709.

## What is traced

A traced value takes ordinary calls in place of its chain. Sampling a flood would cost for ever and answer no particular question, so each connection has a meter that counts
untraced values too: a flood pays for nothing, and the doorbell beside it is still traced.

## What it costs

Builds with and without a tracer ran at the same time on the same four cores of a busy machine, with the same seeds. Differences of 3% are noise there.

| Load | Hosts' CPU with traces | Bytes written for an input, without and with |
|---|---|---|
| `bodylab bench`, 5,000 a second, five seeds | +1.3, +0.3, +3.5, -1.0 and +1.7% | 1,039 and 1,063 |
| 100 a second, where nearly all is traced; two seeds | +9 and +14% | 3,320 and 7,980 |
| 5 a second; two seeds | -1 and -1% | 1,540, and 3,092 or 5,796 |
| `bench/devices` at 10, 100 and 5,000 a second; medians of three | -4, -1 and +1% | |

One earlier pair at 5,000 a second, against the commit before traces and with 2 s of warm-up in place of 4, gave +8%. A profile of that build had no sample in tracing, and the cause was not found.
In `bench/devices` at 5,000 a second, the p99 was 19.5 ms without and 23.8 with; that too wants a quiet machine.

## Wrong guesses

| Guess | What showed otherwise | Now |
|---|---|---|
| A window numbers all its stream's values. | Values that left a chain straight into the step were never counted, which nothing had needed. After a flood, chains went to the wrong values in 6 of 6 seeds. | They are counted. |
| Fixed counts of chains are bound enough. | On the simulator's small disks, `disks-fill-read` failed 5 of 16 seeds. Later, 40 outputs behind 11 maps stored 31 MiB in a share of 16. | Each step says how many bytes a component may use, from the Body's room. Counting them against the limit would let traces refuse inputs. |
| Traces are small beside any snapshot. | With the simulator's chunks of 512 bytes, two tests ran out of time for a copy. | A list is no larger than one chunk, and a backlog's chain goes once it is taken. |
| A member's number names it. | A recovered Body uses the numbers again. | Chains have names. |
| A remote holder can keep them like any other. | With 100 homes it took 23% more CPU, and 1,163 KiB a home for 961. | It notes only gaps: 5% more CPU, and 954 KiB for 934. Its peak as it returned was still 1,050 for 911, in one run. |

## The start of a flood

On two quiet cores, `636e2ff0`, just before traces, took 107 µs an input and `7c093fb0` took 125 (medians of nine runs of 4 s; the ranges were 99 to 126 and 99 to 134). With 60 Bodies they wrote 226 and 351 bytes an input.

Two guesses were wrong. Other commits were not the cause: the later code without a tracer was level with `636e2ff0`. Nor did slow connections go on being traced: a count of notes in each second found none after the fifth.
All the cost was at the start. Each of 200 connections had its own burst of 100, and a path of 50 values a second takes over 3 s to use that up, which is longer than a short run warms up.
The same count showed that every new plan traced again, in the middle of its recovery.

| Change | Calls traced as the load starts | After each new plan |
|---|---|---|
| Before | 5,200, over 5 s | 480 to 590 |
| One meter for all the values that a runner is fed. Past it, a connection has a burst of 4. | 1,380, within the first second | 70 to 550 |
| A plan that begins in a flood also waits half a second (`f11f8ee2`) | The same | 0 to 3 |

A host that had no part in the flood still traces one burst when a plan first gives it work: 170 to 1,030 calls, where it was 2,500.
Tracing nothing in a flood would be simpler, but a sensor that reads each second would lose its traces to a neighbour. A smaller first burst would lose those of a scene with 100 lamps.

| Runs on three cores of a busy machine | Without a tracer | Before | Now |
|---|---|---|---|
| 20 Bodies, seconds 3 to 7, in turns, three seeds: bytes an input | 200, 200, 201 | 234, 236, 291 | 239, 229, 262 |
| The same: p99 in ms | 48, 72, 40 | 238, 262, 147 | 46, 38, 42 |
| 5 Bodies, seconds 30 to 90, at once, three seeds: bytes an input | 269, 270, 273 | | 274, 277, 278 |
| The same: µs an input | 27.8, 28.3, 27.2 | | 30.2, 29.0, 25.7 |
| Four more pairs, of 15 to 30 s: µs an input | 29.1, 28.3, 36.1, 36.5 | | 29.2, 30.4, 34.5, 36.3 |
| `bench/devices`, 25 s at once, medians of three at 1,000 and 5,000 a second: µs | 621, 152 | | 611, 150 |
| The same: bytes a message | 3,103, 686 | | 3,076, 640 |

In the long runs `636e2ff0` wrote 276, 274 and 275 bytes, in 27.7, 29.2 and 25.5 µs. In a profile of 31,000 samples there, the tracer had 0.13%, and its caller `took` another 0.31%.
So the start no longer shows in latency, but a run of 4 s still has a fifth more bytes. The likely reason is that its first checkpoint stores the chains; that was not confirmed.

## The cost in short

Only traced values cost much, since they are written to the log with their notes. These figures compare builds with and without traces, which ran at the same time on the same cores of a busy machine.
Single pairs differed by up to 8% in CPU.

| Load | CPU | Bytes written |
|---|---|---|
| `bodylab bench` at 5 inputs a second | No measurable cost | Two to four times as many |
| At 100, where nearly everything is traced | A tenth more | 2.4 times as many |
| At a steady 5,000 | 1% more | 2% more |
| `bench/devices` at 1,000 and 5,000 messages a second | No measurable cost | No measurable cost |

A flood is traced until it proves to be more than a burst. For the 200 components of `bodylab bench`, that writes about 0.8 MB once, over three holders.

## What is kept, in full

Indented lines say how a `by`, a variable or a combine's other source came by its value. Times are [those that each component saw](../docs/order.md#which-time-a-component-sees).
A trace names the token or member that set a variable, and the sign-in that sent any value from a page.
[The page](../docs/page.md) has the same under "Why?", in the words of its tiles. A token that is confined to named inputs and outputs gets no traces.

A trace follows the value that a `delay`, `debounce` or `rate_limit` emits. From any other timer it goes to the value that began the wait, or the change of a variable that ended it, and from a `fold`, `changed` or counted `window` to the last value taken.
It starts at an effect's answer or an MQTT message, even the program's own. It ends when an effect takes the value, and `losses` and `errors` tell the rest. It never has an effect's address or headers, or a source's raw message.

Traces are always on, and outlast lost hosts and deploys, until their component is removed or loses its state. Where a part is missing, the trace says so.

- An effect, output or variable keeps the last 256 values that differed from the one before, and the last 8 that did not. A component where values stop keeps 32 of either sort.
- A trace has about 4 KiB, and a longer one loses its middle. A step has up to four indented traces, and the first 256 bytes of a value, or none of one over 4 KiB.
- Traces under way are kept for 128 values in each backlog, and up to 4,096 waits in each component, where one key can displace another.
- A connection is traced up to 20 values a second, in bursts of 100. That falls to 2 a second while the Body gives its host over 500 a second or 128 at once, and to one in ten seconds while the host traces 500 steps a second, both in bursts of 4. Faster values pass untraced until they have slowed for two seconds. Under the first of those loads, nothing is traced for half a second after a deploy or move.
- All traces together take at most 64 MiB, outside the Body's limit, and about a quarter of its remaining room, in equal shares for each component. Nothing is traced with under 16 MiB of room. A host that is filled from a [remote holder](../docs/hosts.md#a-remote-holder) that is not yet blind starts without traces.
