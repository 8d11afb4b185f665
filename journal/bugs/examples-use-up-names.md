# The example clients used up a Body's sender names

**Found by** an independent tester (a model), as a lead from reading.

**How it showed.** Each call took a name. After 10,000 calls a file's name was evicted, and after a million no new name was admitted. Python's `send` of a million values also timed out.

**Cause.** A call needs its name only for its own retries, and the Body kept each for good. Python wrote its whole request before it read any outcome, so both ends waited.

**Fix.** Under format 3, names that start with `~` have a pool of their own, of 4,096. The 65,536 before those are refused, and older ones forgotten. Python reads while it writes, and both clients' patience starts again with each value saved.

Sending without a name lost, since a retry could save a value twice. One name for a client lost, since each call would have to repeat all earlier values. Giving a name back lost, since a request that a paused member still holds could take it again.

**What failed.** A request for each 1,000 values worked, but took 12 s for 300,000, since each begins with little credit.

**Cost.** Up to 512 KiB more in a checkpoint. A retry that comes after 69,632 other brief names may save its values twice.

**Test.** `TestBriefNamesNeverRunOutAndEvictNoOthers` and `TestThePythonClientSendsMoreThanASocketHolds`, which failed before.

**Still open.** No fix has been tried for that late retry. Names could be kept for a stated time instead of by number. `TestARetryEntersOnceHoweverManyBriefNamesHavePassed` is marked to fail.
