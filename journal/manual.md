# A manual for one evening

The README and `docs/` state each rule once, on the page of its subject, in at most 33,000 words by `cat README.md docs/*.md | wc -w`. Flags are left to `--help`, Go's names to `go doc`, mechanisms to the comments beside their code, and stories to this journal.

**The problem.** At `3b4e5495` the manual had about 62,000 words, and over half of the README listed bugs in private terms. A first rewrite left 39,900 at `2a556465`, and the steps below 32,620. Each fix had added its own sentence where the reader might meet the case, so a disk image or a lost QoS 0 message was explained on three pages.

## What each step gave

| Step | Words saved, about |
|---|---|
| Give each rule one page, and drop what `--help` or the product's own message says in full | 3,450 |
| A second pass, which also turned tables of sentences into lists | 700 |
| Group the known issues by subject, move the [unexplained events](unexplained.md) here but for those that may have broken a promise, and shorten the README and the co-op's pages | 1,200 |
| Put back the limits that had been dropped, and cut more repeats | 150 |

The pages on order, performance and the fleet were shortened apart from these steps. How to run a fleet, and its checker's finer rules, went to the guide for contributors.
`wc` counts a table's bars as words, so some hundreds of the saving are bars of tables that became lists. Closing up the remaining tables' spaces would save over a thousand more and spare the reader nothing, so that was not done.

## What was lost, and how we know

A script listed every name in code marks and every number that an old page had and its new one lacked. That showed a few true limits, such as a relay's bound on new connections and the Go client's wait of 300 ms, which went back.
These were left out on purpose, since no user can act on them or the product names them itself:

- The fractions by which queues borrow and return room, the rates at which a busy host traces, and the bytes after which a CONNACK is held back. Their constants have comments in `broker`, `tracer` and `listener`.
- The names of the broker's and the relay's metrics, which each scrape lists, and the fields of a trace, which package `api` explains.
- The attributes of the three kinds that `announce` adds by itself.
- The pace of retries and of comparisons between holders, and a few sizes at which a report is cut.

The script cannot see a rule that has no name or number, so for those we have only our own reading.

## Wrong guesses

- We expected whole sections to be for contributors only. Almost none was, and the first pass over the language's pages saved 1 to 3%, because a reference has no repeats.
- Moving more text into `--help` would have met the count at once. It would only have hidden the manual, so no help text grew.

## The changelog

It listed some 170 fixes one by one, with upgrade steps among them, such as deleting old disk images. The steps now stand in the tables, and the fixes are summed up by subject.
To look for missing steps we compared the flags, commands, routes and JSON fields of `3b4e5495` with today's, and none had gone. That release's ten examples pass their cases under today's binary. One step was missing: `component.Builder` has a new method.

## What stopped a newcomer

An independent tester (a model) followed the README to a motion light.

| What | Mended by |
|---|---|
| Under `go run`, `up` suggested commands with a binary in a temporary folder | It says `go run ./cmd/bodyline`. |
| `examples/motion-light` named an outside broker | It uses the Body's own. |
| `status` said that MQTT stops with a host, and gave no remedy | It names `set address`, as the page did already. |
