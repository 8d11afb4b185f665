# `recv > FILE` acknowledged values that were not on the disk

**Found by** reading the code (a model), and then shown under `strace`.

**How it showed.** `recv` made no sync, and the Body let the values go. A power cut in the next seconds would have lost them from both places.

**Cause.** A write counted as delivery, whatever it went to.

**Fix.** If standard output is a regular file, `recv` syncs it whenever it has caught up, and after each 4 MiB of a backlog. Only then does it acknowledge. A failed sync ends it, and the values stay.
A sync for each chunk, where the acknowledgement used to be, was not built: a backlog of single readings can have thousands of chunks.

**A new file's name** could at first still be lost. `recv` now asks the system for the file's path, and syncs its folder before the first acknowledgement. If it cannot open or sync that folder, it syncs all file systems. The call for macOS has only been compiled.

**Cost.** One sync for each value of a slow stream. A backlog of a million integers took 202 and 221 ms, against 194 and 216 ms with the last release (medians of five, three hosts on three cores of a shared machine).

**Test.** `TestRecvKeepsWhatItCouldNotSyncToItsFile` and `TestRecvSyncsTheFolderOfItsFile`, which failed before.
