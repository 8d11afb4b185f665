# An edit of a shared table sent the answers under way to `errors`

**Found by** a model, while fixing [the same for fields](one-edit-fails-answers.md).

**How it shows.** `args` has `const.ids[value]`, and `emit` has `const.ids[request]`. A deploy adds an entry. The answers under way go to `errors`, with their payloads, though both programs would read them alike.

**Cause.** The stamp is made when the block is built. It cannot know which entry an action will use, so the table is in both halves.

**Fix.** Each answer also keeps a fingerprint of the action as it was sent. If both halves of the stamp differ, the new block makes the action again from its value. If that comes out the same, the answer is one that it would have got itself, and it reads it.

| Option | Why not |
|---|---|
| Leave tables out of the stamp | The new program could misread an answer, which is worse. |
| Stamp only the action as sent | An edit of `zone` alone would fail answers whose path has the local hour, though the manual says that one edit keeps them. A value of over 1 MiB is not kept, so its action cannot be made again. |

**Cost.** Up to five bytes in each saved answer, and one more encoding of each order that gets an answer.

**Test.** `TestAnotherEntryInASharedTableKeepsAnAnswerUnderWay`, which failed before.
