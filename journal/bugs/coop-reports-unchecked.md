# `coop` reported what it had not checked

**Found by** an independent tester (a model), on the operator's tools. The last three rows were leads from reading the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A running `coop metrics` erased what `coop add` added, and jobs left those Bodies out. | Each process wrote its own copy of the inventory. | Each survey reads it afresh, and merges its answers under a lock. | `TestAScrapeKeepsWhatWasAddedMeanwhile` |
| `revoke` exited 0, and left the host in a Body that was off. | Bodies were dropped by their last known members. | Every Body without a majority in reach fails the job. The host's key is kept for the next run, when its name may be gone. | `TestARevocationFailsUntilEveryBodyIsChecked` |
| After Ctrl-C, `replace` removed the old host though the new one had not joined. | A Body lists a joiner before the joiner knows. | The join is always repeated, and the old host goes only when the new one reaches a majority. | `TestReplacingTheOnlyHost` |
| `replace` with a member passed no offers on. | Only the join carried them. | They are allowed and offered afterwards. | The same |
| A stopped rollout went on when run again. | A silent Body could not say that it had the program. | Each wave is noted before it is sent. | `TestARolloutStaysStoppedForABodyThatFellSilent` |
| A Body whose members had all changed was lost. | Only known members could speak for it. | A host shows its signed admission, as it does to a member that missed its join. | `TestABodyIsFoundAfterAllItsMembersHaveChanged` |
| `replace` could not move a Body of one. | It never asked the old host. | It does if no other member is up. | `TestReplacingTheOnlyHost` |
| A label `body` passed for an identity in `--select`. | Either could match. | Only the identity does, and an empty one is refused. | `TestALabelCannotPassForAnIdentity` |
| `replace` allowed, on the new host, offers that a token had recorded against the old one's will. | It copied the Body's record. | Each host reports what it allows, and the last report limits what is passed on. | `TestAnOfferThatTheOldHostRefusedIsNotPassedOn` |

**What failed.** Counting every Body without a majority as unreached failed `TestCoop`, which replaces a leader just after its death. A job now waits up to 10 s for elections.
Believing any host that `coop add` names was not built: one household's host could then pass for another's Body while that is off.

**Cost.** A Body that has ended fails each `revoke` and `replace` until it is forgotten. An offer that a shared host allowed after `coop` last reached it is not passed on; the job names it.
Of a host that `coop` has never reached, only the Body's record is known, and is copied.
