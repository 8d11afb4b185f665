# A deploy in a full Body paused the wrong components, or crashed a host

**Found by** [the simulator's story of edits](../edits-under-test.md), at seed 7949.

**How it showed.** A rollback removed blocks while the Body was full. A runner of the new program panicked with an index out of range.

**Cause.** The leader lists paused components by position, and reviews them only every so often. It started the new program's runners with the old program's list. So for a moment other components were paused, and the paused ones ran. If the program had shrunk, the end of a pause named a position that it lacked.

**Fix.** The list is renumbered by name before runners start (`Pauses.Follow`), and the leader asserts whose positions it sends.

**Test.** Without the renumbering, that assertion fails `TestEditsWhileValuesWait`.
