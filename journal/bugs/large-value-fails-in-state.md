# Values of 12 to 16 MiB failed in the kinds that keep them

**Found by** an independent tester (a model), on the language.

**How it showed.** A text of 13 MiB failed in `variable`, `changed`, `fold` and `window`, and a list of a million ints in `delay`.

**Cause.** One bound of 24 MiB, there to keep a step within a message, covered what a call stored and emitted. And state had the limits of a value,
though a kind wraps the value in notes of its own.

**Fix.** Values over 512 KiB travel as blobs, so they count apart, up to 96 MiB a call. State may have 256 items and bytes more than a value.

**Cost.** A call can hold four times as much memory. `route` with `all` still fails a value of 16 MiB that goes to six ports.

**Test.** `TestTheLargestValuesPassTheKindsThatKeepThem`, which failed before.

**Still open.** No fix has been tried for `route`. To count a shared value once is not enough: a step holds a copy for each port until it is cut into blobs, so a route with many ports could then exhaust its host. `TestTheLargestValueIsRoutedToSixPorts` is marked to fail.
