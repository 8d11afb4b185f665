# A call that had succeeded was told of another call's failure

**Found by** an independent tester (a model), on a real host. `78350ae1` does not have it.

**How it showed.** Call A got 200. Call B quoted A's answer in an inner field, and failed. Once A's answer had left `keep`, its repeats got 422 with B's cause.

**Cause.** [An earlier fix](read-failure-leaves-call-unknown.md) took an id at any depth of a failed value for that value's own. We had thought that a value could hold another call's id only behind a component whose failures are never final. But a caller can put one there.

**Fix.** That part of the fix is undone. A failure is a call's only if the id is in the value's own field `call` or, where it has none, in the `request` of an effect's failure. The judge and the host share that rule (`record.ReadFailedCall`).

| Option | Why not, on paper |
|---|---|
| Take the outermost id | `{ id = value.call, replaces = value.replaces }` has only the quoted one in a field `call`. |
| Take an inner id if the value has no other | A value from another input, such as a cancellation, has only the id that it quotes. |
| Store every success with its key | It costs each call a commit, and does not help one whose first try timed out. |

**Tests.** `TestACallIsNotToldOfTheFailureOfAValueThatQuotesIt` failed before. `TestAFailureBelongsOnlyToTheCallInItsValuesOwnField` has the rule.
`TestARepeatedCallLearnsOfAFailureThatHasBeenRead` now keeps the id in its value's own field.

## An id in an inner record

As in `78350ae1`, a call then got 504 if it failed while its id lay only in an inner record, as after `to = { order = value }`. The text cannot tell that from a quoted id.

**Fix.** The program can. From language 7, the compiler follows the input's field `call` through record literals, paths, conditionals and the kinds that pass a value on, and notes for each component which inner record has it (`shape.Component.CallIn`, `program/calls.go`).
At a join or a conditional, all ways must agree. The judge and the host look there if the value has no `call` of its own. A program without the note is judged as before.

| Other option (argued, not built) | Why not |
|---|---|
| Each value carries its call beside it | Every step and stored chunk would pay, for calls that fail in this one way. |
| Take an id at any depth if the failure's origin is the call's own value | A failure has no origin, a key no time, and values that are saved together share theirs. |
| Take an inner record that has the input's type | A program can build one round a quoted id. |

A value that waits through an edit is read by the new program's note. If the edit gives an inner `call` the opposite meaning, that is wrong, but so would its answer be.

**Tests.** `TestACallLearnsOfAFailureWhoseIDLiesInAnInnerRecord` was marked to fail. `TestACallLearnsOnlyOfItsOwnFailureBesideAQuotedID` has both ids in one value, and `TestAProgramSaysWhichInnerRecordHasACallsOwnID` has the rule.

## An id that passes a function, an index or a join

An independent tester (a model) showed that `value["order"]` was enough to hide the id, and so was a join with a source that has no calls.

**Fix.** What matters is only that a field cannot hold another call's id. So the compiler also accepts whatever is made from the call's own id and constants alone, and at a join a way that has a constant there. It follows an index by a constant text, and `merge`.
`TestACallLearnsOfAFailureWhoseIDAFunctionHasMoved`, `TestACallLearnsOfAFailureWhoseIDAnIndexHasMoved` and `TestACallLearnsOfAFailureBehindAJoinWithASourceWithoutCalls` were marked to fail.

## Still open

The compiler follows no list or `for`, no other function of a whole record, and no `parse`, `script` or custom kind. Nor does it pass a join at which another source puts its own text in the id's field, since that may quote a call.
A call whose id has come into an inner record that way still gets 504 if it fails there, which is true but unhelpful. To keep `call` at the top of the value avoids it. Only a call that travels beside each value would cover them all.
`TestACallLearnsOfAFailureWhoseIDHasBeenInAList` is marked to fail.
