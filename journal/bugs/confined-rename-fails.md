# A confined command cannot rename a file into another of its folders

**Found by** an independent tester (a model), on access and connectors.

**How it shows.** A Body has two folders on one disk. A rename or a hard link from one to the other fails with "Invalid cross-device link". It worked in `776ca872`.

**Cause.** Since `6235b88c`, [all other files are read-only](guest-command-is-unbounded.md) for the command, and each granted folder is a writable mount of its own. Linux neither renames nor links across mounts.

**Not fixed.** No fix has been built. One writable mount on the folders' common parent would let the command change the permissions of whatever else lies there, and undoing the commit would allow that everywhere. Either is worse than a rename that fails with an error.
Until then, grant one folder that holds both, or use `mv`, which falls back on copying.

**Test.** `TestAGuestsCommandLinksAFileIntoAnotherOfItsFolders` is marked to fail.
