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

**Still open.** As in `78350ae1`, a call gets 504 if it fails while its id lies only in an inner record. The text cannot tell that from a quoted id, so a value would have to carry its call beside it, as it does its origin.
`TestACallLearnsOfAFailureWhoseIDLiesInAnInnerRecord` is marked to fail.
