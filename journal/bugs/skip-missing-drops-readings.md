# With `skip_missing`, one null dropped the readings beside it

**Found by** an independent tester (a model), with stand-ins for real devices.

**How it showed.** The forecast `[2.5, -3.0, -4.5, null]` gave neither a value nor an error, and nor did `{"water_leak":true,"battery":null}`.

**Cause.** Reading stopped at the first missing part, at any depth, and the whole message then counted as missing.

**Fix.** Reading goes on past a missing part. A message is passed over only if none of its required parts is there. Otherwise it goes to `errors`, with advice to make the part optional.

**What lost.** To leave the null out of a list would move the later hours of a forecast. To count optional fields as readings would flood `errors` for a type such as
`{ occupancy = bool, battery = optional(int) }` on a topic that all devices share, which is what `skip_missing` is for.

**Test.** `TestAMessageIsMissingOnlyIfItHasNoneOfTheRequiredReadings`.
