# The last polls of a round were never made if it outlasted its tick

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** A `script` asked a hub for six rooms every 2 s, and the hub took 0.6 s for each. In 40 s the last two rooms were never read, and nothing was reported. A first room that kept failing starved the others likewise.

**Cause.** A poll was [skipped for a newer equal](polls-pile-up.md), which stood at the back of the queue and was skipped in its turn.

**Fix.** Once a poll has been skipped, and a later one of another key has been tried, the next poll of the first key is made even if it is superseded. Polls that only make up in this way put no others in debt. Otherwise, on paper, every second poll of a backlog would be made, and it could grow for ever.
Moving the newest poll to the oldest one's place was rejected, since claims and outcomes go in the order of the outbox.

**Cost.** After an outage, each key may get one more poll than before.

**Test.** `TestEveryPollHasItsTurnBehindOneThatOutlastsTheTick`, which failed before.
