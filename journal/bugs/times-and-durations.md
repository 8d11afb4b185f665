# `GMT+3` was read as UTC, and `0d` was refused

**Found by** an independent tester (a model), on the language.

**How it showed.** `parsetime` gave 12:00 UTC for 12:00 GMT+3, and an input refused `"0d3h20m"`.

**Cause.** Go gives such a zone its offset without moving the instant. Zero days were excluded because turning them into hours lost the sign of
`-0d1h`.

**Fix.** The instant is moved by the offset, and the sign is kept apart.

**Test.** Two lines of the transcript in `expr_test.go`, which failed before.
