# Time layouts were not checked, and a zone that they spelt out was ignored

**Found by** an independent tester (a model), with stand-ins for real devices.

**How it showed.** In `Europe/Berlin`, `parsetime("20060102T150405Z", "20260714T043000Z")` gave 04:30 local time, and `formattime` wrote 18:00 UTC as `20:00:00Z`.
`formattime("YYYY-MM", now)` gave that very text, so a monthly total never began again.

**Cause.** Go takes whatever it does not know in a layout for plain text, and that includes a lone `Z`, `UTC` and `GMT`.

**Fix.** `payload.NewLayout` checks every layout: a constant one with the program, and any other when it is used. It refuses the placeholders of other languages, a year other than 2006,
a layout without any part of a time, and an offset such as `+02:00`, whose `02` Go takes for the day. A zone or offset in plain text becomes the layout's zone, in both directions.

**What lost.** To refuse a plain `Z` would have been safe too, but a program with a `zone` would still have had no way to write UTC.

**Cost.** A word such as `mm` or `dd` can no longer stand alone in a layout, and must go in the text around it.

**Test.** `TestLayoutsKeepToTheZoneThatTheySpell`, `TestLayoutsInOtherStylesAreRefused`, `FuzzLayout`, and lines of `TestTranscript`.
