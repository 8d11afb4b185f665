# Commands vanish unreported

**Found by** the first runs of [`chaos --commands`](../command-check.md), and in part by reading.

**How it showed.** Of about 3,400 copies of acknowledged commands in a run, 754 to 1,813 neither reached their lock nor appeared in a report.

| Cause | Fix |
|---|---|
| A report counted the commands of 5 s, and quoted only the last. | It quotes them all, and is made at once when it has 2 KiB of quotes. |
| Only the broker's first 100 reports entered `errors` until a `dismiss`. | From version 7, one that quotes commands always does, while `errors` is under half full. |
| A clean session that ended in the ordinary way took its commands with it. Other drops, such as of a full queue, did not quote them. | Every drop of a command quotes it. |
| A command that came while its lock had no subscription counted as done. | It is reported, unless it is retained, as at an outside broker. |

A *command* is the message of an `mqtt_out` with an `expiry`. Nothing changes for other messages.

**Why half of `errors`.** A component that fills that stream is paused, but the broker cannot be. Past that point its reports are only counted in `status`, as before.

**What stays unknown.** The broker cannot tell a lock from a logger that subscribes to everything, so a command that only the logger hears counts as heard.
A subscriber at QoS 0 confirms nothing and the broker keeps no copy, so the report of its broken connection names it, and quotes no value. Nor does that of a command at QoS 0 which is too large for its client.

**Tests.** `TestEachOfSeveralExpiredCommandsIsQuoted` was marked to fail. `TestACommandThatNobodyHearsIsReported`, `TestACommandThatEndsWithACleanSessionIsReported`, `TestAFloodOfExpiredCommandsIsQuotedInFewReportsThatAreAllKept` and `TestReportsThatQuoteValuesAreKeptHoweverManyCameBefore` are new.
