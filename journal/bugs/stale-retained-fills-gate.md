# A new gate can start from a retained message that did not count (open)

**Found by** the project's own reasoning, on [stale retained messages](stale-retained.md).

**How it shows.** A topic has a retained A and then an unretained B. The input moves, and rightly passes over A. If a deploy adds a gate or combine on it before the next message, that starts from A.

**Cause.** The ledger keeps the last message that a source *saved*, and a deploy reads it again without the source's state. Only that state says whether a replay counted.

**Fix.** None yet. These were weighed, and not built:

| Option | Why not |
|---|---|
| Keep replays out of the last value | A gate would then miss a state that changed during the move, which is far more common. |
| Note in the bookmark which topics have had unretained messages | It is saved apart from the messages, so a crash leaves the same fault. |
| Keep the last value that the source *emitted* | This would mend it. It changes what the ledger stores and how a deploy is judged, so it needs a new record. |

**Test.** `TestANewGateDoesNotStartFromAStaleRetainedMessage`, marked to fail.
