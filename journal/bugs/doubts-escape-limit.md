# Values in doubt counted toward no limit

**Found by** an independent tester (a model), on edits.

**How it showed.** With a limit of 16 MiB and a server that answered 500, all 300 values of 1 MB were saved and kept, and `traffic` showed none of them.

**Cause.** A doubt keeps a copy of its value, which no measure of the Body included.

**Fix.** Each doubt has its size, which counts toward the limit and its effect's holding, and shows as that effect's state in `traffic`. Doubts from older checkpoints are measured when those open.

**Cost.** A Body that is full of doubts refuses the inputs that feed them until some are settled.

**Test.** `TestValuesInDoubtCountTowardTheLimit`.
