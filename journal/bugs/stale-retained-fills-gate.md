# A new gate started from a retained message that did not count

**Found by** the project's own reasoning, on [stale retained messages](stale-retained.md).

**How it showed.** A topic had a retained 0 and then an unretained 21. The input moved, and rightly passed over the 0. A deploy that added a gate or combine on it before the next message gave that the 0.
A repeat that the broker sent after a crash could do the same.

**Cause.** The ledger kept the last message that a source *saved*, and a deploy read it again without the source's state. Only that state says whether a message counted.

**Fix.** The input says so while it has its state. Its step carries the last message that counted, in the optional field `Part.Counted`, and a deploy with `Edit.Counted` hands that over.
Older deploys lack that field, and keep their effect. Older steps do not say what counted, so an upgraded Body starts from its last saved message.

| Other options | Why not |
|---|---|
| Keep replays out of the last value | A gate would then miss a state that changed during the move, which is far more common. |
| Note in the bookmark which topics have had unretained messages | It is saved apart from the messages, so a crash leaves the same fault. |
| Hand over the last value that the source *emitted*, which is kept for display | This was the first guess. But after an edit of `emit`, `path` or `payload`, the gate needs the message as the new block reads it. |
| Infer it from whether the step emitted anything | One step often takes both a queued message and the stale replay behind it. |
| Have the step name the message by its number | Each replica would have to look up a value that has just been consumed, perhaps on disk. |

**Cost.** A step of an `mqtt_in` with an outside broker repeats one message of at most 1 KiB, and so does each checkpoint. A replay that is passed over no longer renews the last message's stamp.
So if both the broker's address and `emit` have changed since a message last counted, a new gate waits for the next, and reports that.

**Tests.** `TestANewGateDoesNotStartFromAStaleRetainedMessage` runs on a real host, and got the 0 before. It replaces a test that put the stale message into the handover by hand, and so could not have seen any fix in the ledger.
`TestASourceHandsOverTheLastMessageThatCounted` covers the cases without timing.
