# A history dropped saved values while one holder was short of room

**Found by** a review of the known limits (by a model).

**How it showed.** One holder's nearly full disk, or its lowered allowance, fixed each history at its size. New values then pushed out old ones that were within `keep` and `quota`, or were skipped, and summaries lacked those without a mark. A holder that never returned kept that up.

**Cause.** That was [chosen](../history.md#when-a-holder-is-short-of-room) so that a history would never block an input. It traded saved data for availability, unasked.

**Fix.** A history drops only by `keep` and `quota`, and its ceiling is gone. A disk that a majority can do without does not limit histories: if it fills, that is the fault of one holder. Toward an allowance, or the room of a majority, a history counts like any state, and the inputs that feed it are refused with the reason.
Other inputs keep room to pass values through. The trouble `capped` is now the warning that comes first.

Skipping new values and marking the gap was rejected, since the sender has been told that they are saved. Pausing the history was rejected, since its values could then not expire.

**Cost.** When a majority has no room, or an allowance is reached, rules that share an input with a history stop [again](history-fills-a-lowered-share.md), until the owner makes room or lowers the quota. One short holder can fill up sooner.
Summaries that an earlier release spoiled stay unmarked, since it did not save when it skipped.

**A fix that was undone.** `c5b98cba` refused a send to an input that feeds a history if it might not fit. An independent tester (a model) showed that this judged the wrong size, since a program may reduce or drop a value before its history.
One picture that was larger than the free room left an `mqtt_in` deaf to all later messages, while the Body was not full and `health` passed. Batches of small values were refused with room to spare.
That is worse than an allowance that is passed by one value. A whole fix must judge the value at the history itself.

**Test.** `TestOneShortHolderCostsAHistoryNothing`, `TestAHistoryKeepsAllAndStaysWithinAShareThatIsLoweredLater` and `TestAHistoryOnAFullDiskDropsNothingAndBlocksNoOtherInput` play the faults of the three tests that required the drops, and count every value.

The test of a lowered share had lost its upper bound in this fix, which a review of the changed tests (by a model) noticed. `TestAHistoryThatIsSentMoreThanItsShareStaysWithinIt` has it again. It failed until the change below, since the history kept 22,585 bytes too many.

## The allowance was the limit, and a limit is only where refusals begin

A history or a backlog could pass `allow disk` by one value, and other branches by a quarter.

**Fix.** The limit is now five eighths of the allowance. Other branches add a quarter of that, and the error stream nine sixty-fourths, which leaves an eighth of the allowance for the value that was entering. From 128 MiB on, that holds the largest value.
A client's large values are also refused if they would not fit the whole allowance, with those that are on their way. That differs from the fix that was undone in two ways. A value alone is refused only if it is over an eighth of the allowance, and a source is never refused by size, so none goes deaf.
A newcomer is asked to hold only if the Body is within the limit that its allowance would set.

Refusing every allowance under 128 MiB was weighed. It would not give an exact bound either, since several components can each make a large value at once, and it would forbid the small shares that most homes need.

**Cost.** A Body can fill only five eighths of an allowance with one backlog, so an operator who meant all of it must raise it by three fifths. A history that was sized for half of the allowance fits only while programs take under a fifth.

**Tests.** `TestAValueThatIsLargerThanAShareOfDiskDoesNotWaitInIt`, `TestAHistoryThatIsSentMoreThanItsShareStaysWithinIt` and `TestEveryBranchTogetherStaysWithinAShareOfDisk` failed before.

## What a program makes, or a device publishes

Those were not judged by size, so the Body passed its allowance and was paused only then. A share of 1 MiB held 2.7 MB of one `range`, 3.1 MB of eight at once, and 2.4 MB in the broker's queues.

**Fix.** The leader weighs whatever is large and comes from outside, before it enters or travels (`leader/share.go`).

| What | If it does not fit |
|---|---|
| A source's reading | It is refused, as in a full Body: an outside broker keeps its message, and any other reading is reported lost. |
| An effect's answer | Its host keeps it, and the effect waits. |
| A client's message at the Body's broker | It is refused and reported. A small one for the program alone still passes. The first version refused that too, so a lowered share silenced a smoke alarm. |

The first two are the trouble `paused`, which names the component and the allowance. The fix that was undone failed for want of that, and for judging the wrong size. An `mqtt_in` still stands behind a message that has no room, but now because that message itself must be stored, and `health` says so.

**What failed.** Commits `9ea9a6df` and `34f5077e` weighed a program's large steps too. One that did not fit waited at the leader, less the state that it replaced and the values that it was the last to read. That kept all three cases within the share.
An independent tester (a model) then stopped two Bodies for good. A `map` that lengthened its values waited for room that only the `delay` behind it could make, and that stood still with the step. A loop through the broker did the same.
A Body may have to grow before it can shrink, so no rule on one step's size can both keep the bound and always go on. A stop is worse than a passing excess, so that part was undone.

To refuse every call that makes over an eighth of the share was weighed too. It stops values that fit, and does not bound several at once.

**Tests.** Those in `e2e/access/disk_test.go` on a device's message, the broker's queues and an effect's answer failed before the fix. `TestABacklogThatAMapLengthensIsWorkedOffUnderALoweredShareOfDisk` failed while steps waited at the leader.

## Each step was weighed

This is the design of `eb433694`, which was undone. The end of this section says why.

That stop had two causes, and neither was the weighing. The step that waited held all components behind it on its host, which were the ones that could make room. And a Body that was past a lowered allowance could not grow at all.

**Fix.** A step that does not fit no longer waits. The leader leaves it out and ends the epoch, which undoes all that was built on it. In the next, only the components that made it grow are paused, each until its own need fits (`limits/growth.go`). One leader weighs all steps, small ones too, so the bound holds for many components and hosts at once. Nothing new is stored or sent.

- A step does not show the size of values that were made and taken within it. A component that took such values is paused only until they are saved, or one before it proves to lack room. Otherwise a `delay` would wait for room on behalf of its `map`, with its timers stopped.
- A Body that is found past its allowance, as that is set or a leader begins, may use the eighth that is meant for a value under way, above the least that it has stored since.

To have each runner check its calls against the room that it was last told of would spare the new plan. But each host would count the same room as its own.

**Measured.** A share of 1 MiB held 2.7 MB of one `range` and 3.2 MB of eight. Both now stay within it, and so do forty small ones. Eight or forty that pass a `delay` take turns, and all arrive.
That test took about 3 s in eight runs of ten, and over 30 s in two. The likely cause is that the blobs of an epoch that has ended stay reserved for 30 s.

**Cost.** Each refusal takes a plan. A call that needs more than can ever be freed stays paused until the allowance is raised, since no rule can both keep the bound and go on.
A large value and what replaces it are both stored until that step is saved. Eight lists on their way into a `delay` so took 1.5 MB of the 1 MiB for a moment.

**Why it was undone.** An independent tester (a model) stopped a Body for good, without any fault, in 2 of 6 runs. A `delay` held the large values that filled the share. Its next step would have let one go on, to be made small, but it needed 1 KiB with none left.
So its timers never fired, and an unrelated smoke alarm was refused for ever. Moving a value adds a few bytes, so any hard bound on steps has this stop. To excuse small steps would be a threshold that many of them pass.
A third attempt must keep room for each stored value's way out from the moment that it is let in.

**Still open.** What a program makes can pass the allowance before its components are paused. So can the broker's copies: one message of 200 KB that twelve `mqtt_in`s read took 2.4 MB.
A client's message could be weighed with its copies, and refused. But that one came from the program's own `mqtt_out`, and to hold that back is the same stop, in a loop through the broker.
Both stay until room can be kept for a value's way out, which needs a bound on what each kind can make of a value. Nothing declares one, and both attempts without it stopped a Body for good.

**Tests.** `TestAValueThatAProgramMakesStaysWithinAShareOfDisk` and `TestAMessageThatManyInputsReadStaysWithinAShareOfDisk` are marked to fail. `TestADelayThatFillsAShareOfDiskEmptiesItAgain` guards against that stop.

## Why the rule must stop too

A value that is saved must reach every reader of its input, and a history must then keep it until its `keep` or `quota` ends. Let values that do not compress keep coming, to a history whose quota is more than the room that is left.
Once those within `keep` fill the room, the next can only be refused, be left out of the history, or push out one that was promised. The last two lose a saved value. To give a rule a value that was refused would act on one that the sender may send again.
So every reader of that input waits, in any system that keeps promises 2 and 3. Where refusals begin only changes how soon.

A deploy refuses quotas of over half an allowance, so this needs a share that is lowered later, or disks that fill. It ends by itself as old values pass their `keep`. A rule with an input of its own goes on.
`TestARuleBesideAFullHistoryMissesNoSavedValueAndGoesOnWithRoom` shows that nothing is lost meanwhile.
An independent tester (a model) accepted that argument only for full disks. A share that conflicts with a quota is known as it is lowered, so a system could ask then. That stays open, and `TestARuleGoesOnThoughAHistoryOfItsInputHasReachedAShareOfDisk` is marked to fail.
