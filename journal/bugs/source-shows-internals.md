# A source showed its bookkeeping in place of its reading

**Found by** two independent testers (models), following the manual and using the page in Chromium.

**How it showed.** `show`, `why` and the page gave `{"binary":null,"duplicate":null,…}` for an `mqtt_in`, and 61500 for a sensor that emits 61.5. An effect showed its encoded order, and a `rate_limit` its counters.
An `mqtt_in` that had heard nothing had "Handled 8", so the gate behind it looked guilty. The card of a sensor whose host had stopped had neither a time nor a mark.

**Cause.** The reports took a source's last *input* for its value. That is the message as it came, and an `mqtt_in` also sends itself notices there.
What it emits was not in the log at all, if its readers ran on the same host.

| Option | Verdict |
|---|---|
| Read the last message again in the report | Not built. It is wrong after a message that `skip_missing` passes over, after one that fails, and for an `emit` with `now`. It has no time either. |
| Keep the reading in the source's state | Not built. It changes the state type of every deployed source, and does nothing for custom ones. |
| Treat the port as always tapped | Not built. Every reading would be in the log twice, pictures too. |
| **Write the last reading of each step, if it is at most 1 KiB** | Chosen. Steps could always carry their last values, so no record or verdict changes. |

**Fix.** The ledger keeps that reading with its number and time. It is shown only while its number is the port's last, so a larger or unwritten one never lets an older one pass for it.
A source that has emitted nothing says whether anything has come. A card has the reading's time, and a mark while the source does not run. An effect shows the value that it took, and a `rate_limit` says in words where it stands.

**What failed.** The notices were first taken out of `traffic` too. But that count is how a script sees that an input has opened its session, as the tests of old folders do. So only `why`, `show` and the page leave them out.

**Cost.** One reading in each step of a source, and one in each checkpoint. After an upgrade, a source may say "its last reading is not kept" until its next.
`BenchmarkSource` shows no cost beyond its noise, in four alternating runs on three cores of a shared machine. A command's reading took 2.4 to 3.7 µs, against 2.6 to 3.2 without; an MQTT message took 147 to 215 µs, against 158 to 199.

**Test.** `TestASourceShowsItsReadingAndNotItsBookkeeping`, `TestAReadingHasItsTimeAndIsMarkedWhileItsSensorDoesNotRun` and `TestCardsTellApartWhatHasNoPlainValue`, which failed before.
