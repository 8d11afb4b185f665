# The recipe for exactly once lost thousands of values behind `jq`

**Found by** an independent tester (a model), on the fixes to clients.

**How it showed.** `recv --after 0 | jq … | while read` was killed after value 113, and resumed at 3,736.

**Cause.** `recv` trailed by 512 KiB of its own output. A filter that shortens the lines fits many more of them into the next pipe.

**A first fix.** It also trailed by 65,536 values, which is several pipes of bare numbers, up to 256 MiB.

**What failed.** Acknowledging nothing is exact behind any pipeline, but a consumer that runs for months would fill its Body.

No distance is enough for every pipeline. `recv` sees only that its pipe is emptied, which is the same behind a consumer that has stored each value and behind `sort`, which has passed none on.
To keep the first from filling the Body it must acknowledge at some point, and it then does so for the second too. Only the consumer can say more, as it does through the API's `ack`.

Ending `recv` at that distance, for the next `--after` to acknowledge, would lose nothing. But take a filter that has read that many lines and printed none. It has either dropped them all, or holds the first in its buffer, and `recv` sees the same.
In the first case the consumer's number never moves, so every run gets the same values and the Body fills, until its sensors lose readings. Every sound consumer would also stop each 65,536 values. It was not built.

**Fix.** With `--after`, `recv` acknowledges nothing that it prints. The objection above is met by `bodyline ack OUTPUT SEQ`, which acknowledges for the present reader without ending it, and by `recv OUTPUT -- COMMAND`.
`ack` needs no new record: the host asks the leader who the reader is. It refuses a number that `--after` would doubt.

**Cost.** A consumer that runs for months must now call `ack`, or its Body reaches its limit and refuses new values. That is reported, and the loss was not.

**Test.** `TestAConsumerGetsAgainWhatItsPipelineReadFarAhead`, which was an expected failure, and `TestAckLetsValuesGoAndLeavesTheReaderInPlace`.
