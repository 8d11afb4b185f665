# Widening made a waiting value unreadable, and blocked its output

**Found by** two independent testers (models), on clients and on live edits.

**How it showed.** A list of 400,000 records waited in an output, and a deploy added an optional field. Every `recv` stopped at it, with too many
items.

**Cause.** Waiting values are widened as they are read, without regard to the limits, and the client applied them.

**Fix.** The limit on items protects memory, and neither widening nor printing needs any for an item. Both now work on the binary form, so the reader
gets the value whole. A component that reads it fails it, to `errors`.

A deploy that might take one [past 32 MiB](widening-past-a-message.md) is refused.

**What failed.** Sending it to `errors` in its old type needs a record in the log, and reading is no place to write one. A deploy cannot find such
values either, without reading the whole backlog.

**Test.** `TestAWaitingValueThatWidensPastTheLimitIsStillRead`, which failed before, and `TestWideningGivesWhatConvertDoes`.
