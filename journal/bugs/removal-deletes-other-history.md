# A removed host deleted a history that nobody else had

**Found by** a reviewer (a model), reading the fix for [copies that stay](removed-body-keeps-disk.md).

**How it showed.** In tests. A start deleted the copy of any Body that had removed the host, also one that had met another history, or that the holders had yet to let go.
And a lone holder deleted its own as soon as another history said that it was removed, as happens to an early image of a founder that has since left.

**Cause.** The start looked only at the list of members. Nobody compares histories with a former member, which is just sent the view.

**Fix.** A start deletes a copy only if it met no other history, and no majority can need it. Nobody can remove a lone holder without it, so one that is told so stops as an old image.
`recover` works on a removed host that has kept its copy.

**A second fix.** A history that several old images had made together was still deleted on those that the owner had removed in the other. A view cannot show whether a copy is only old or has gone another way.
So a removed host whose copy still has it as one of several holders writes that copy out as a backup before it deletes it.

**A third fix.** An independent tester (a model), on disks and upgrades, found that real hosts never wrote that backup. Only the opening of the store did so, but a host learns of its removal while it runs, and its member erased the copy at once.
The test had written the view into the folder by hand, and so had skipped the member. Now a member that may still be a voter in its own history leaves the copy whole and restarts. Before the next member begins, the host writes the backup and drops the copy.
A second `join` deleted the copy too, and now writes the backup first. If the backup cannot be written, the copy stays until the next opening of the store.

**Cost.** A host that was removed in the middle of a change of holders keeps its copy until it joins again. One that was removed in its absence keeps a backup until somebody deletes it.

**Test.** `TestARemovedHostKeepsACopyThatMayBeNeeded` and `TestALoneHolderThatAnotherHistoryHasRemovedKeepsItsOwn`, which failed before. `TestAHolderThatWasRemovedInItsAbsenceSetsItsCopyAside` fails without the second fix.
`TestAHolderThatLearnsOfItsRemovalSetsItsCopyAside` and `TestARemovedHolderThatJoinsAgainSetsItsCopyAside` fail without the third.
