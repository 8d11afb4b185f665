# An edit of a shared table sends the answers under way to `errors` (open)

**Found by** a model, while fixing [the same for fields](one-edit-fails-answers.md).

**How it shows.** `args` has `const.ids[value]`, and `emit` has `const.ids[request]`. A deploy adds an entry. The answers under way go to `errors`, with their payloads, though both programs would read them alike.

**Cause.** The stamp is made when the block is built. It cannot know which entry an action will use, so the table is in both halves.

**Why it is open.** To leave tables out would let the new program misread an answer, which is worse. A stamp of each action's rendered address could tell, but has not been tried.

**Test.** `TestAnotherEntryInASharedTableKeepsAnAnswerUnderWay`, marked to fail.
