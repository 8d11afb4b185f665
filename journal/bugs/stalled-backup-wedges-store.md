# One Body's stalled backup kept the whole host without storage

**Found by** an independent tester (a model), on guards and limits.

**How it showed.** A backup went into a pipe that nobody read, and the disk was full for a moment. Every Body on the host was refused until that client was killed.

**Cause.** The backup wrote to its client from inside a scan of the store, and a store cannot close, and so reopen, during a scan. The write had no deadline.

**Fix.** An image is read 1 MiB at a time and visited between scans, so a closed store just fails the backup. A client that reads nothing for 2 minutes is cut off, which also frees its snapshot.

**Cost.** One more copy of the state's bytes in a backup. A pager that is left open loses its backup.

**Test.** `TestAStalledBackupDoesNotKeepTheStoreFromReopening`, which failed before.
