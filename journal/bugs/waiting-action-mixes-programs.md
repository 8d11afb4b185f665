# An edit gave waiting actions a meaning that neither program had

**Found by** an independent tester (a model), on clients and connectors. It took only a slow device.

| How it showed | Cause |
|---|---|
| After a rollback, three waiting actions of a block that reads a variable still went to the mistaken `url_path`. | An action kept its value and not its variables, so the edited block could not make it again. |
| Such an action asked for Fahrenheit, and the edited `emit` saved 68 as Celsius. | Its answer got the stamp of the edited block, though the old one had made the request. |
| An edit put `!value` in front of a lamp and swapped ON and OFF in its `body`. The waiting values sent OFF, where both programs send ON. | The new expression was given the old source's value. |

**Fix.** From version 5, an action also keeps its variables, its block's stamp and a fingerprint of each source (`device/making.go`). The edited block makes it again only if it still reads all those sources, and finds its variables there.
Otherwise the action stays as it was made, and its answer has the old stamp, so an edited `emit` refuses it.

All that is kept in the bytes of the cause's recipe. A new field would have changed the type of every effect's outbox, and a rollback cannot narrow that again.

**What is left.** Actions of a program that was deployed before version 5 lack all this, since an earlier release must be able to read them. The first edit after the upgrade treats those as before.
Of a block with more than 64 sources, only the first 64 are compared.

**Cost.** Each waiting action is about 55 bytes larger, plus 10 for each source, and its variables and their type. If an edit takes out a source and also changes both the destination and the expressions, the waiting actions go to `errors`.

**Tests.** `TestAWaitingActionThatReadVariablesIsMadeAgainWithThem` and `TestAWaitingActionIsNotMadeAgainForAnotherSource`, which failed before.
A case of `TestAWaitingValueKeepsItsMeaningThroughAnEdit` had required the second mistake. It now requires the refusal.
