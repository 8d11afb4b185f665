# After two deploys, a gate judged waiting values by a later setting

**Found by** an independent tester (a model), with a record of requests.

**How it showed.** A combine and the gate behind it had no host. One deploy edited the map in front of the combine. A door opened, the alarm was armed, and a second deploy added something unrelated. When the host returned, the siren sounded for that door. The other way round, a break-in was dropped.

**Cause.** A component that is still owed a slot from one deploy gets, from the next, a prime that is not marked as kept. `Primer.Prime` pays the debt and then treats the prime as kept, which leaves the slot to the values on their way. `Primer.recall` works out the same component's present value for its readers, and did neither. So it filled the slot with the newest setting.

**Fix.** Both now use `payDebts` and `afterDebts`. Marking the prime alone would not do, since the reader would then get the value from before the first edit.

An earlier picture's own debts cannot be paid, because each deploy numbers the pictures anew. A reader that is owed such a picture gets the slot as it was saved if values are on their way to it, and then follows those.

**A fix that failed.** The first form, in `a548948f`, made a reader panic if its source was on another host or on none. A host was briefed only with the pictures of its own components' debts. The tester's random edits on real hosts showed that. The briefing now has the sources' pictures too, and a reader that an older leader has briefed leaves those debts unpaid.

**Cost.** A reader's host is sent its sources' earlier pictures, and works through their debts once more. Nothing new is stored.

**Tests.** `TestASecondDeployDoesNotLetAGateJudgeByALaterSetting`, which failed before, and `TestANewGateGetsWhatASourceWithoutAHostIsStillOwed`, which failed with the first form.
