# Values of 12 to 16 MiB failed in the kinds that keep them

**Found by** an independent tester (a model), on the language.

**How it showed.** A text of 13 MiB failed in `variable`, `changed`, `fold` and `window`, and a list of a million ints in `delay`.

**Cause.** One bound of 24 MiB, there to keep a step within a message, covered what a call stored and emitted. And state had the limits of a value,
though a kind wraps the value in notes of its own.

**Fix.** Values over 512 KiB travel as blobs, so they count apart, up to 96 MiB a call. State may have 256 items and bytes more than a value.

**Cost.** A call can hold four times as much memory. `route` with `all` still fails a value of 16 MiB that goes to six ports.

**Test.** `TestTheLargestValuesPassTheKindsThatKeepThem`, which failed before.

**A fix for `route` that failed.** Commit `b5c06b97` counted a value once, however many ports it went to. Six ports then passed. But a step holds copies for each port until it is cut into blobs.
In single runs under a `GOMEMLIMIT` of 384 MiB, one port took a host to 161 MiB, five to 547, six to 714, and 24 to 3,480. The value is saved, so it would end one host after another, where it now fails once and is reported.

**Still open.** A fix needs ports and steps to share the encoded value. `TestTheLargestValueIsRoutedToSixPorts` is marked to fail.

By reading, a port's value is copied three times: as the step is drafted, as it is encoded, and as a waiting reader's window keeps it. All three are on the path of every value, so that was not tried.
