# A deploy and its effect disagreed about waiting actions

**Found by** an independent tester (a model), on clients and connectors. It took only a busy device.

| How it showed | Cause |
|---|---|
| An edit from (garage, open) to (front, ring) sent a waiting request as (front, open). | An action kept only its computed headers, and took the constant ones from the deployed block. |
| An edit of `method` or `Content-Type` asked nothing, and sent waiting actions to `errors`. | The deploy compared one fingerprint of the expressions, and the effect another. |
| So did an edit of `body`, and in a later deploy of `url`. | The deploy compared with the last program, and the effect with the action's own. |
| So did an edit of an `exec`'s `command`, if its arguments read a variable. | Its actions kept no fingerprint at all. |

Reading showed one more: a `file` that gained or lost its `line` wrote waiting lines in a form that neither program has.

**Fix.** There is one rule, `shape.Makers.Refuse`, over the two fingerprints that an action carries: what it says, and where it goes. The effect applies it to each action, and the deploy to each block that made actions which are still held.
For that, a deploy that changes the fingerprints notes in the outbox which numbers the old block made (`judge/makers.go`). A retry stretches that note over its copy.

From version 7 a request keeps all its headers, except secret ones and those that route it, such as `Host`. Those count as where it goes, as does the login. A case in `bodyline test` still sees only the computed ones.
What an action says no longer depends on the types of its values, so a wider input is no edit. An `exec`'s arguments count as other ones if the new command needs another check for options, so none reaches a command unchecked.

| Other option (argued, not built) | Why not |
|---|---|
| The deploy reads the waiting actions | A backlog can have any size, and the leader cannot build a block. |
| Ask whenever the oldest action is older than the last deploy | Someone who tries a second address for a dead device would be asked in vain. |
| Count constant headers as where it goes | It stores nothing, but an edit of the header alone would open the front door for a request that meant the garage. |
| Never refuse | `/v1` with `["lamp", value]` and `/v1/lamp` with `[value]` would give `/v1/lamp/lamp/on`. |

**Cost.** Each request stores its constant headers and its default type, which is 18 bytes for JSON without headers. An edit no longer mends a wrong constant header in actions that wait, as it does not mend a body.
Without a `body`, a GET sends none and a POST sends the value, so that edit of `method` asks.

**Older actions** lack their constant headers, so a deploy asks before it changes those. The outbox knows no maker from before version 7 but the last, so an action that had waited through an edit at version 6 could at first still be refused unasked, with a report.
The outbox now notes the epoch of that last deploy (`Made.Unnoted`), and a deploy that edits the effect asks while its first action is from before then, or any is in doubt. That deploy may have left the effect alone, so the question can be needless.
It misses an old action that the owner has retried behind newer ones. `TestAnActionThatHasWaitedThroughAnEditAtVersion6IsNotRefusedUnasked` failed before.

**Tests.** `TestARequestGoesOutAsItWasMadeUnlessADeployHasAsked` tries every pair of eight edits. It and the three tests after it failed before.
