# A token covered whatever later took its name

**Found by** a review of the manual (a model), which stated this as a limit.

**How it showed.** An app's token named the output `told`. A deploy removed that, and a later one gave the name to an unrelated output. The old token read it.

**Cause.** A scope was a list of names, which no deploy looked at.

**Fix.** From language 6, the deploy's verdict takes a name out of every scope when its component goes, changes between input, output and history, or leaves its name to another. A token that loses its last name ends, since `token list` would show it like one without a scope.
No rollback gives a name back, so the deploy asks first.

| Option | Verdict |
|---|---|
| Scopes of streams' ids | Not built. Every check is by name, before the name is resolved, so that a refusal does not tell what exists. |
| The token follows a rename | Built first, and dropped before it ran. An open reader acknowledges under the name that it opened, and would have been refused. An existing test also demands that a token learns no new name. |
| Drop the name at a rename too | A rename that was rolled back would have ended the token. |
| **Keep the old name, and note where its component went** | Chosen. The name works again if the rename is undone, and goes if another takes it. |

Narrowing the saved token was not enough. A session kept the scope that it had been admitted with, so it now asks the view at each request, and whenever a stream that it follows gets values under a new view.
A host may also be behind the deploy, so the leader repeats the check when a sender or reader is opened.

**Tests.** `TestATokenDoesNotCoverWhatLaterTakesItsName`, `TestATokenWorksAgainOnceARenameIsUndoneUnlessAnotherTookTheName` and `TestAHostThatIsBehindLetsNoTokenSendToANewcomer` failed before.

## Hook tokens

**Found by** an independent tester (a model), as a household, and by a review of the known limits.

**How it showed.** A deploy renamed the input of a doorbell's webhook and said only "renamed". The next ring was refused. And a new input that took the name could be sent to with the old token.

**Cause.** A `hook` token went by its name alone, and the deploy noted only that an input gained one.

**Fix.** The deploy asks before such an input is renamed or removed. From language 7 the token notes where its input has gone, and ends when that is removed or another takes the name.
It outlives a rename, since the owner hears of refused webhooks only while their token is good, and it works again if the rename is undone. It cannot follow the rename, since the name is in the device's address.
A token that is issued ahead of its input still goes to the first that has the name, and the deploy says so. One whose input went before version 7 looks the same.

**Test.** `TestAHookTokenStaysWithItsInputAndADeployAsksBeforeCuttingItOff` failed before.
