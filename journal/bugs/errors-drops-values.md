# The error stream dropped saved values

**Found by** a model that reviewed the open losses.

**How it showed.** 120,000 values were saved and made a `map` fail. `errors` gave 100,000, and `losses` counted the rest as dropped. The stream can also hold the only copy of a state whose `migrate` failed, and a flood of another component's failures would push that out.

**Cause.** The stream kept its newest 100,000 values, 64 MiB or an eighth of the limit, so that it would never hold up the program.

**Fix.** It drops nothing unless the owner says `set errors-keep`. Its bound is an eighth of the Body's limit. When it is full, the leader pauses the components that fill it, and an effect among them gets no claims.
Their values queue, and count against the Body's limit like any backlog. The ledger counts each component's unread bytes, so that a new leader pauses the same ones.
A component goes on while it has under an eighth of the bound, divided by the number that fail.

The count of 100,000 was part of how records are judged. So the record `KeepReports` ends it, and an older log gives the same state as before.

| Option | Why not |
|---|---|
| Count the stream against the Body's limit | One component's failures would use the room of all, and at last every input would be refused. |
| Refuse the inputs that feed a failing component | Sound branches of the same input would stop at once. Nor would it bound failures that come from a clock or a backlog. |
| Let the leader alone measure who adds failures | Each new leader would let another burst through, so the stream would have no bound. |
| Keep the count, and raise it | Any count drops the one failure that matters along with the flood. |

**Cost.** A component that fails for ever, with nobody reading, is paused after 512 MiB by default. The stream can pass its bound by the steps under way: with a bound of 128 KiB, a backlog that failed took it to 315 KiB.

**Test.** `TestAFullErrorStreamPausesOnlyWhatFillsItAndDropsNothing`, the others in its file, and `TestErrorsGoOnlyByTheOwnersKeep`. They replace the tests that required the dropping.
