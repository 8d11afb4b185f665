# The example clients used up a Body's sender names

**Found by** an independent tester (a model), as a lead from reading.

**How it showed.** Each call took a name. After 10,000 calls a file's name was evicted, and after a million no new name was admitted. Python's `send` of a million values also timed out.

**Cause.** A call needs its name only for its own retries, and the Body kept each for good. Python wrote its whole request before it read any outcome, so both ends waited.

**Fix.** Under format 3, names that start with `~` have a pool of their own, of 4,096. The 65,536 before those are refused, and older ones forgotten. Python reads while it writes, and both clients' patience starts again with each value saved.

Sending without a name lost, since a retry could save a value twice. One name for a client lost, since each call would have to repeat all earlier values. Giving a name back lost, since a request that a paused member still holds could take it again.

**What failed.** A request for each 1,000 values worked, but took 12 s for 300,000, since each begins with little credit.

**Cost.** Up to 512 KiB more in a checkpoint. A retry that comes after 69,632 other brief names may save its values twice.

**Test.** `TestBriefNamesNeverRunOutAndEvictNoOthers` and `TestThePythonClientSendsMoreThanASocketHolds`, which failed before.

**Why no design can remember them all.** A key is any text that a client chooses, so nothing in it shows its age. To know every repeat, a Body must keep something of every key, and its room is finite. It must therefore either forget old keys or refuse new ones.
Lasting names take the second way, and stop at a million. For a device that sends a key each second, that would be the twelfth day. Keeping keys for a stated time is the same choice: it forgets sooner in a quiet home, and must refuse in a busy one.
So for keys the bound is a stated limit.

**The same holds for `~` names.** The manual of `776ca872` lets a client choose any text after the mark. A Body has finitely many states, so there are two runs, with different sets of names, that leave it in the same one.
Take a name that only the first run has used. A request under it is a repeat in that run, and must not enter, but is new in the second, and must.

A review of the tests (by a model) noted that a new form of name could carry the place in the log at which its client began. A Body could then refuse an unknown name from before the last that it forgot.
That would protect only clients that adopt it, at the price of a question before each send, and it has not been built. The example clients stop retrying after 30 seconds without progress, so they are exposed only above 2,300 such names a second.

## A young key

We closed this as a limit, and deleted its marked test. A review (by a model) noted that the argument shows only that keys cannot be kept for ever. A count is no bound that a client can keep to, since others' requests use it up: at 3,000 a second, a retry after 24 s entered twice.

**Fix.** From version 7, a brief sender stores when it was last used. The leader forgets none within five minutes of that, and still keeps the latest 70,000 for any time. While 250,000 are that young, a new one is refused, and a repeat is still served.
Keeping those times in the leader's memory would have needed no new field. But each election would start the five minutes again, so a Body with frequent ones would forget nothing, and soon refuse all.

**Cost.** A Body takes about 830 new keys a second for longer than five minutes. Its stored keys can be 3.6 times as many as before. That cap [proved a bug of its own](keys-shut-out-every-client.md).

**Test.** `TestAYoungKeyOutlastsAnyNumberOfOthers` failed before.
