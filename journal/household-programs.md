# A rollout replaces only what its operator sent

**Problem.** A Body has one program, and `coop deploy` sent the same text to every Body. An independent tester (a model) deployed a smoke siren at home, and then ran `coop deploy` with another program.
It printed `done`, the siren was gone, and the home stayed healthy.

**Decision.** The operator's inventory records the texts that it has sent to each Body. A rollout replaces only such a text, or no program at all. It skips any other Body, and says how its household can agree.

- A text is noted before it is sent, since the answer may be lost. Earlier texts are given up once a later one is known to run, so a household's rollback counts as its own deploy.
- `coop agree` sets a label to the digest of the running text. An edit therefore voids it. The rollout deletes it, so a rollback is safe from the next one.
- The survey may be minutes old, so each Body is asked again just before its deploy, which names the version that it replaces. The host compares that with the program from which it works out the edit, and the judge already rejects an edit from any other.

| Option | Why not |
|---|---|
| Record the deployer in the log | It needs version 6. A retired setting must be edited *before* the upgrade, so rollouts have to work on older Bodies. It also says nothing of the programs that run today. |
| Keep the operator's claim in a label | A deploy and a label are two records, and every Body would spend one of its 16 labels for good. |
| Use the inventory's old `texts` | That also has each text that a survey merely saw, which is the household's. |
| Take over any Body that runs the very text being rolled out | A household may have deployed it. That takes `--adopt`, which older inventories need once. |
| Named parts, each with its own owner | It is what co-ops really need, and is a change to the language and the log. Not built. |

**Limits.** This guards against accidents. An operator with the role `owner` can still deploy through the API, and a household that wants to rule that out admits it with `--role watch`.
A host of `3b4e5495` does not know `replaces`, so there a household's deploy in the few milliseconds after the last look can still be replaced. It is kept for a rollback.

**Cost.** Three more requests for each Body that is given the program, and a fourth after an agreement.

**Tests.** `e2e/coop/household_test.go`. All four failed with the checks taken out.

**A wrong guess.** `replaces` first went in the query, in the belief that older hosts would ignore it. They refuse an unknown parameter, as they do an unknown field, so the command asks such a host again without it.
