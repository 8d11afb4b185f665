# A full disk that compresses deleted a whole large value

**Found by** a reviewer (a model), reading the fix for [full disks](full-store-never-opens.md).

**How it showed.** In a test, on a filesystem that reports one block for every file. A start with no room deleted a large value that had all its pieces, but was unsealed, as one is while it is mended.

**Cause.** A file that took fewer blocks than its value has bytes counted as never whole.

**Fix.** It must also lack the checksum of a piece. That alone would take a damaged file for an unfinished one.

**Cost.** One small read for each such file.

**Test.** `TestAFullDiskThatCompressesKeepsALargeValueThatIsBeingMended`, which failed before. No real compressing filesystem was tried.
