# An edit gave waiting actions a meaning that neither program had

**Found by** an independent tester (a model), on clients and connectors. It took only a slow device.

| How it showed | Cause |
|---|---|
| After a rollback, three waiting actions of a block that reads a variable still went to the mistaken `url_path`. | An action kept its value and not its variables, so the edited block could not make it again. |
| Such an action asked for Fahrenheit, and the edited `emit` saved 68 as Celsius. | Its answer got the stamp of the edited block, though the old one had made the request. |
| An edit put `!value` in front of a lamp and swapped ON and OFF in its `body`. The waiting values sent OFF, where both programs send ON. | The new expression was given the old source's value. |

**A fix that was undone.** In `13d05db8` and `fa12e015`, an action kept its variables and a fingerprint of each source, and was made again only if the edited block still had all those sources. Another independent tester (a model) showed four new faults.

- A variable that a `migrate` had turned from seconds into minutes met the new expression with its old value, which sent a wrong action.
- Each action had its own copy of a 3 KiB variable, so a small backlog filled the Body.
- Taking out a source that had never sent cost the answers of waiting requests.
- A rename, followed by a deploy without `renamed_from`, looked like another source, so the edit was ignored.

An effect cannot tell whether an edit has changed what its values mean.

**Fix of the second.** From version 5, an action that reads variables, or whose value is too large to keep, has its block's stamp. If it stays as it was made, so does its answer's stamp, and an edited `emit` refuses that answer.
That costs such an action about 15 bytes. Its answer can also go to `errors` needlessly, if `emit` is edited along with a `secret_env` or a variable's name.
`TestAnEditedEmitDoesNotReadTheAnswerToAnActionThatStayedOld` failed before.

**Fix of the first and third.** The deploy, which sees both programs, waits up to 3 s for such actions and then asks. Actions store nothing new.
It asks if the effect's expressions change, and either the effect reads variables, or a source of its values is taken away or edited, however far upstream. Actions in doubt count, since a retry makes them again.
If only expressions over variables change, along with a variable's meaning, the old actions are what the owner wants, so the deploy just notes them.

**Cost.** The question is needless if an edit upstream, or a variable's new name, changes no meaning. Before version 5 the leader cannot be told which attributes were edited, so any edit of the effect counts.

**Tests.** `TestADeployAsksAboutWaitingActionsThatCannotFollowIt` and those beside it. They replace two marked tests that gave an edited effect an old action with no deploy in between, which is now what an owner confirms.

That left two holes. If one deploy changed the source and a later one the expressions, neither asked. And an edited `emit` still read the answer to an old action that had no stamp.

## Final actions

All these faults came from making an action again. So an action is now final, and an edit changes only where it goes. If it changes both the address and what the action would say, the action goes to `errors`, and the deploy asks first.
The three questions above went, along with the second evaluation of every action. Only the one about values that wait in front of the effect stays.

Each action now keeps 8 bytes of its recipe, and its block's stamp if that reads answers, which is about 15 more. An action of an earlier release may have neither. It is compared with what the block would make, and if that differs, its answer goes to `errors`.

| Option | Why not |
|---|---|
| Store nothing, and always compare | After an edit of the expressions alone, nothing would say whether `emit` was edited too, so every such answer would be refused. |
| Note the program that each action was made under | It would still have to guess whether an edit upstream changes a meaning. |
| Send a mixed action to the new address | `url = "/v1"` with `["lamp", value]` becomes `/v1/lamp` with `[value]`, and the device gets `/v1/lamp/lamp/on`. |

**Cost.** A rollback no longer mends actions that a mistaken program has made. The deploy says that they stay, and `settle` drops one that is stuck.

**Tests.** `TestAnEditChangesOnlyWhereAWaitingActionGoes` and `TestAnEditedEmitDoesNotReadTheAnswerToAnActionOfAnotherType` failed before. `TestAWaitingActionIsFinalThoughTwoDeploysEditItsSourceAndExpressions` replaces a marked test that wanted a question.
