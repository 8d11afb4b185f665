# A backlog made every store run out of descriptors

**Found by** an independent tester (a model).

**How it showed.** Three holders under `ulimit -n 1024` had a backlog of 1.75 GiB. A backup and a refill made all three stores fail with "too many open files", again and again.

**Cause.** Pebble was allowed 2,000 open files whatever the limit, and has one for every 1 to 2 MiB. A full scan left them all open.

**Fix.** The store keeps a twelfth of the limit open, and 2,000 at most. Package `descriptors` now has all such shares, so that their sum can be seen.

**A wrong guess.** The test first had a limit of 160, and failed with the fix too. Pebble keeps at least 64 files, and closes those that it evicts on another goroutine, which may be 100 behind.
So a host needs a limit of 256 for the store alone, and should have the usual 1,024.

**Cost.** Under a low limit, a read of a large store more often has to open a file. With systemd's default hard limit, which Go adopts, nothing changes.

**Test.** `TestAStoreWithMoreFilesThanDescriptorsCanBeRead`, which failed before.
