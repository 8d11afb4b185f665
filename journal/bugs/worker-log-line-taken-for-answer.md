# A worker's log line was taken for its answer, and values vanished

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** A worker logged a line with the request's id and an empty `{}` before each true answer. None of 20 values had any effect, and nothing was reported.

**Cause.** Any line with the id's digits counted as the answer, from its first brace on. The object's own `id` was never compared, and `{}` is an answer that does nothing.

**Fix.** An answer is an outermost JSON object whose own `id` is the request's. A copy of the request is passed over, and so is a logger's record that has the id and no field of an answer. A line that starts as the answer but is no JSON still fails its value at once.
Demanding a line of its own was rejected, since a progress bar without a newline would then cost a good value.

**The first fix was too narrow.** An independent tester (a model), on access and connectors, logged `info: handling {"id": 4711}`, and the values vanished again. A logger's record with the id and a `state` of its own sent each value to `errors`.
A bare id now counts only on a line of its own, and an object with unknown fields only if it has `emit`.

**A logged draft.** An object that is itself a well-formed answer, such as `{"id": 4711, "state": 1}`, cannot be told from one. A mark or a checksum would be copied with the rest.
A review of the tests (by a model) noted that the doubt comes from Bodyline's own protocol, which put answers where loggers print. Workers now answer on descriptor 3, which is what the manual and the example teach, and all that they print is ignored.
At first the descriptor on which `ready` came first was chosen for good. An independent tester (a model) had a library print just that, and every value timed out. Any line on descriptor 3 now settles it, whenever it comes.
Two pipes have no order between them, so after such a library's line, a draft that is logged within an instant of the true `ready` can still be read first.

A test also failed once because a printed line landed inside a traceback's last line, in the words that explain a failure. It now goes before an unfinished line.

**Standard output is no longer read for answers.** Up to the draft, a worker that has finished and one that will answer again have printed the same bytes, so any rule there is a guess. Only waiting out the timeout for every value would tell them apart.
The search for an answer among other text went with it. On descriptor 3, a line is the answer if it starts with a brace and has the request's id.

A worker that says `ready` only on standard output is refused with the edit, once its minute to get ready is over. It cannot be refused sooner, since a library may have printed that line. Its host then tries it in the probe, or each new start would hide the refusal for another minute.
No check of a program can find such a worker, so a host on trial reports it as a trouble from the moment of that line, and the upgrade goes back. One that takes longer than `--soak` to print it escapes that.
Keeping the old reading until each program's next deploy was rejected: the wrong answers would have stayed, and an unrelated edit would then have stopped the worker.

**Tests.** `TestAWorkerThatAnswersOnStandardOutputIsRefused` replaces the test that was marked to fail. `TestATrialFailsBesideAWorkerThatAnswersOnStandardOutput` and `TestNothingThatAWorkerPrintsIsTakenForAnAnswerOnItsOwnDescriptor` have the rest.

## A worker that loads for longer than the soak

An independent tester (a model) upgraded beside a worker that printed `ready` after 40 s. The trial had passed by then, and the worker never ran again.

**Fix.** A host on trial says that it is still restarting until each of its workers has once got ready or failed to. The soak begins only then, also under a command of `3b4e5495`.
To call the wait a trouble would fail the trial of a sound worker that is as slow. `TestATrialWaitsForAWorkerThatLoadsForLongerThanTheSoak` has both, and failed before on the one that prints.
