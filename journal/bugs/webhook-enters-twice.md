# A webhook that was sent again after 504 could enter twice

**Found by** reading the code (a model).

**How it showed.** 504 means that the value may have been saved. A sender had to choose between losing it and repeating it.

**Cause.** Each request had a sender without a name, so nothing tied a repeat to the first attempt.

**Fix.** An `Idempotency-Key` header names a `~` sender, by a hash of the input and the key. A repeat finds its value saved, at any member, and gets 200. Nothing new is stored or judged.

| For another value under a used key | Verdict |
|---|---|
| Pass on the sender's outcome | Tried. That is `unknown`, so the answer was 504, and a sender would try for ever. |
| Hash the value into the name too | Not built. A sender that stamps each attempt would enter twice, unreported. |
| **400, reported to the owner** | Chosen. |

**Cost.** A request with a key takes one more round of heartbeats, and one of the 4,096 `~` names. Without a key nothing can tell a repeat from a second press of a button, so that is as before.

**Test.** `TestAWebhookThatIsSentAgainWithItsKeyEntersOnce`, which failed before.
