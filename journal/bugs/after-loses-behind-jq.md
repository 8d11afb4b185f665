# The recipe for exactly once lost thousands of values behind `jq`

**Found by** an independent tester (a model), on the fixes to clients.

**How it showed.** `recv --after 0 | jq … | while read` was killed after value 113, and resumed at 3,736.

**Cause.** `recv` trailed by 512 KiB of its own output. A filter that shortens the lines fits many more of them into the next pipe.

**Fix.** It also trails by 65,536 values, which is several pipes of bare numbers, up to 256 MiB.

**What failed.** Acknowledging nothing is exact behind any pipeline, but a consumer that runs for months would fill its Body.

No distance is enough for every pipeline. `recv` sees only that its pipe is emptied, which is the same behind a consumer that has stored each value and behind `sort`, which has passed none on.
To keep the first from filling the Body it must acknowledge at some point, and it then does so for the second too. Only the consumer can say more, as it does through the API's `ack`.

Ending `recv` at that distance, for the next `--after` to acknowledge, would lose nothing. But take a filter that has read that many lines and printed none. It has either dropped them all, or holds the first in its buffer, and `recv` sees the same.
In the first case the consumer's number never moves, so every run gets the same values and the Body fills, until its sensors lose readings. Every sound consumer would also stop each 65,536 values. It was not built.

**Cost.** Up to that much stays in the Body, and a plain `recv` gets it again. A filter that drops most lines can still read further ahead, which shows as `missed`.

**Test.** `TestAConsumerThatKeepsItsPlaceGetsAgainWhatItReadButNeverUsed`, which now goes back 30,000 values. `TestAConsumerGetsAgainWhatItsPipelineReadFarAhead` is an expected failure.
