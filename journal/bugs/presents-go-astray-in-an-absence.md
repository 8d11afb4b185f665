# Present values were lost or out of order if a deploy came while a host was away

**Found by** an independent tester (a model), on the fixes to edits. `776ca872` has all of these, and the deploys did not ask. The last four were found while fixing the others.

| How it showed | Cause |
|---|---|
| One deploy gave an absent block a new source, and the next made it read a variable. The source's present value never came. | A debt stayed with its component, but the connection now ended at the block's `NAME.variables`. |
| One deploy did both while values waited. A sum ended at 6 in place of 105. | That component counted as new, and a new one emits nothing for present values, since its readers work those out. These readers were old. |
| A present value passed older values that were stuck before a gate, or that waited at a `window` whose `for` was edited. | It ignored the waits that hold other values. And a component that needed timers or a slot first took everything first. |
| Two deploys, 3 s apart, each gave an absent `debounce` of 1 s a source. It emitted one value in place of two. | All that was owed came in one call. |
| A present value that an absent block was owed was overtaken at a gate further on. | The leader saw only queued values as stuck. |
| A timer that was due before a deploy saw the present, so the next wait swallowed its value. | Only a sent value showed that the Body had been there. |
| A block that had never run lost the present value of its second source. | It still counted as new. |
| A block lost its debts when a deploy replaced all its variables. | They went with the state of `NAME.variables`. |

**The common cause.** A component had one first call, and everything had to happen in it. Earlier fixes had moved that call, case by case.

**Fix.** A present value is a value on its connection, which entered at the moment of its deploy.

- A component makes one call for each deploy that it has missed, with the values and timers of those times in between. Only those calls raise its version meanwhile, so the log shows how far it has got, and steps need no new field.
- What older values need, a new slot or the timers of keys, comes in a call of its own before them.
- So a deploy no longer asks because a component has yet to take the present values of the last.
- A debt goes wherever the connection's queue goes.
- The leader's view of what waits on a connection includes an owed present value. So all the rules of order apply to it, and none was written twice.

| Option | Why it lost (by reading the code) |
|---|---|
| Put present values on the streams | Kept readers would take them for news, and the source's host may be the one that is away. |
| Repeat the call for slots and timers at each plan, and note nothing | A script's deadline that had fired meanwhile would be set again. |
| Plan each deploy as if all debts were paid | A later reader works its value out through the debtor, and an old picture cannot pay debts. So the repeated primes stay, marked `Again`. |
| Wrap a new block's first value with its new variables | Those are not always in the picture. The block takes that one value by its earlier program, which is also what its readers assumed. |

**What failed on the way.** The calls alone left 22 of 300 random stories wrong, and the leader's view brought that to 8. Then an edited `variable` did not wait at all, unless values were queued.
And the leader stopped looking upstream at an owed present value, though older values could still come from there. With those mended, 10 of 3,000 showed the table's last row. Now none of 3,000 differs.
That version, `f9c53ad0`, paid a debt twice if a deploy in language 4 had repeated it and one in language 5 followed. `TestDebtsArePaidOnceThroughDeploysOfEitherLanguage` found that.

**Cost.** A gate now also waits for an absent component that is only owed a present value, as it does for a queued one. Each missed deploy takes a step. The leader reads a deploy's picture once more.
The separate calls need a program of language 5, and `former_turn.go` has the one call of earlier ones.

**Tests.** `TestAbsencesChangeNothingThatRandomDeploysHandOver` plays random edits with and without absences and interrupting plans. `presents_absence_test.go` has the cases, and `TestAbsencesLeaveEverySlotAtItsPresentValue` guards what already held.
Two tests were wrong. That of the window had stopped the component before it, where a present value passes by right, with or without the edit; it now stops the window, as the tester did.
`TestEveryDeployLeavesItsOwnDebt` expected all debts at once, and now expects the order of a run without the absence.
