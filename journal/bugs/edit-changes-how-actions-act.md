# An edit of `mode` or `retain` changed waiting actions unasked

**Found by** an independent tester (a model), who tried to break [the rule that an action is final](deploy-and-effect-disagree.md).

**How it showed.** Three lines waited to be appended to a file. After an edit to another `path` with `mode = "replace"`, each replaced the last, and two were in no file and no report. An edit to `retain = true` had a waiting UNLOCK retained, for every later subscriber. Neither deploy asked.

**Cause.** An action takes these settings from the block that carries it out, and its fingerprints counted them as where it goes.

**Fix.** They count as what an action borrows from its block, as the headers of an older request do, so a deploy that changes them asks while such an action is held. So does a change of `qos`. Nothing new is stored in an action. The question needs a deploy at version 7.

**Wrong guess.** We took the UNLOCK for an action too. But an `mqtt_out` whose broker is away has no host, so the value waited in front of it, and the tester's script still failed. The deploy now asks about such values as well.

**The other settings.** An `mqtt_out` at the Body's broker stores `retain` and `qos` in each message, and a request its headers. A login, `secret_env` and the trust in a server belong to where an action goes. `expiry`, `timeout`, `repeatable`, `parallel`, `claim_ahead` and `unconfirmed` say how hard to try, and apply to waiting actions at once, since that is why one edits them.

| Other option (argued, not built) | Why not |
|---|---|
| Store the settings in each action | It changes the outbox's type, and helps no value that waits in front of the effect. |
| Count them as what an action says, too | A confirmed deploy would then send the actions to `errors`, though a lower `qos` may be just what a broker needs. |

**Test.** `TestADeployAsksBeforeWaitingActionsGetAnotherModeRetainOrQoS` failed before.
