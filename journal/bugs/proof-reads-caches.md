# An heir's proof read caches, and not its disk

**Found by** the project's own reasoning for the kernel's cache, and by a model that reviewed the store for Pebble's.

**How it showed.** Before the last other copy of a Body is deleted, the host that will hold alone reads back its store. With four bytes overwritten at each of 24 places in a table
and a file of large values, that reading passed every time once the keys had been read before. A second proof of a 1 MB log fetched 0 bytes from the disk.
The sound copy was then deleted, and the damage showed at the next start.

**Cause.** The proof was a scan. Pebble serves a scan from its block cache, and never reads a table's filter for one. Beneath that, the kernel served all files from its own cache.

**Fix.** The proof first has the kernel drop its pages of the whole folder. It then opens each of Pebble's files with a reader of its own, and verifies every block. It also reads the store's manifest.
The heir checks its large values only after that, and no longer counts a reading from the minute before.

| Option | Why not |
|---|---|
| Empty Pebble's cache, and scan | It still misses filters, footers, and overwritten values that a compaction will read. |
| Open a checkpoint as a second database | Without hard links, as on exFAT, it copies the whole state. |
| Pebble's `Layout` for files of large values | It reads every block, but also formats each byte as text. The proof decodes the index with Pebble's column decoder instead. |
| Let the holder that leaves keep its copy | A removal must free the disk and take the household's data off a device that is given away. With a true proof, what is left is damage after the removal, which any Body with one copy risks. |

**Cost.** After a proof, the host's next reads come from the disk. A drive's own cache cannot be bypassed. The call for macOS has been compiled, but not run.

**Test.** `TestAProofFindsDamageAnywhereInFilesThatHaveBeenRead` and `TestAProofReadsTheDiskAndNotTheKernelsCache`, which both failed before.
