# One list of troubles

**The ledger keeps what has gone wrong, the leader pushes the list to every member when it changes, and one function
(`api/trouble.go`) puts it in words. `status`, `health`, the metrics and the page only print it.** What is still going on clears by
itself, what needs a decision is settled, and what is over stays until the owner dismisses it.

## The problem

Each of the four reports had its own test for trouble, and most trouble met none of them. On real processes:

| Done | Shown before |
|---|---|
| A lamp's "OFF" left in doubt | `health` exit 0, "0 need attention" |
| An effect failing on one value for ever | Nothing anywhere, "Waiting 0" on the page, and no way to give the value up |
| 150,000 values failed | 50,000 dropped, and "Nothing is lost or in doubt" |
| The Body full and refusing | A green banner |
| Two kills of a host, with no reading lost | 50 lines in `losses`. Later, 251 of 389 history records were losses |

The facts lay in four places: the ledger (doubts, losses), the leader (full, paused), the effect's host (its retries) and the
error stream's text. A fifth test in each report would have gone the same way.

## Choices

The alternatives here were reasoned through, and not built.

**Push, not ask.** Asking the leader at each `status` is less code. But `status` matters most when the leader is silent, and a
host with 500 Bodies would make 500 round trips for each `/healthz`, which strangers may call. The list goes down each line at
most four times a second, and only when it differs, so an untroubled Body sends nothing and sets no timer. It replaced the message
about paused components. A holder with no leader works the saved part out from its own ledger.

**A stall rides on the claim.** An effect that fails already gives its claim back, so the cause goes in that record and costs no
write. The obvious design is a 10 s timer on the effect's host. It misses an effect that moves between hosts more often than that,
and forgets at each restart. The ledger keeps the time of the first failure on that value, and a member hides the entry until it is
10 s old. No timer is involved, and no verdict depends on the age.

**Giving up moves the cursor.** `settle … drop` acknowledges the stuck value in the ledger, so it works while the effect has no host.
The effect learns of it from its next claim, up to 10 s later. If an attempt is claimed just then, it may still succeed, and the
successor must wait out the lease as after any unconfirmed claim. One trap: the news can come *during* the failing attempt, which
then puts the value back at the head of its queue, below its own cursor, where it would never be claimed again. So passing over is
one function, called after both a claim and a round.

**Failures are counted where they enter the stream.** The judge reads the first two fields of each, never the value, and so
needs no new record. Reading the stream does not clear the count: a logger that follows `errors` would hide every failure.
No verdict depends on the counts, because replicas that upgraded at different checkpoints may disagree on them.

**`dismiss` prints what it cleared.** The other way is to send a mark of what the owner last saw. That needs a number in every
report, and a person to copy it. The record's result is exact, so a failure that came between the look and the command is still seen.

**Possible losses are not trouble.** Every crash leaves one for each source, and nothing can be done about them. They take one line.
A count of readings is now a record outside the chain, and a certain loss cannot be pushed out by the next thousand possible ones.
Only the new record holds a loss in that way, so a format 1 log evicts, and is therefore judged, as it was.

**A large failed value stays binary.** JSON repeats field names, so 16 MiB can become gigabytes, which is why values over 1 MiB were
left out. The record now has the type and the binary form, at most 22 MiB, and the reader's client makes the JSON.

**Labels only in trouble.** A series for each Body would give a host of 500 Bodies thousands. `bodyline_trouble` exists only while
there is some, and `bodyline_bodies_troubled` is always there to alert on. The light metrics library writes no help texts, so
Prometheus's own client, which Pebble links anyway, took its place. `promtool check metrics` (2.42) passes, and the tests run its linter.

## On the page

- A rate over a fixed 6 s window holds one value of a slow stream or none, so one value in 30 s read as 10 a minute or as
  nothing. Rates are now taken between the moments at which a count changed.
- Disabling the button did not stop a double click, because the host answers between its halves.

## Wrong guesses

- An empty list was sent as `null`, and the page threw on every *healthy* Body. Its catch-all showed that as "not answering".
- The first trial of a stuck effect was a message over Mosquitto's `max_packet_size`. That is now a failure for good, so the test uses HTTP 429.

## Actions that hang

Only failures made an effect stuck, so an action that never returned held up its effect unseen. Claims are renewed while an action runs, and now
carry one that has outlasted its effect's `timeout` as the obstacle. A flat 10 s was rejected: a command that plays a song would be a trouble each time.
`TestAnActionThatOutlastsItsLimitIsAnObstacle` shows it.
