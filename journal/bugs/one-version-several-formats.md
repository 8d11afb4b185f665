# One version number covered several formats

**Found by** a review of the design (by a model), after an independent tester (a model) had seen [two builds of format 4 stop each other](history-cap-rises.md).

**How it showed.** A record was added to format 4 while that was thought unreleased, and holders of `c718c168` rejected it. Checkpoints erred the other way: a build passed over fields that it did not know.
A test gave a checkpoint one more field, and it opened without a word. One such field already says where a component's state is.

**Cause.** A test tied the fields of records to versions, but nothing did so for checkpoints, and their decoder was lenient.

**Fix.** Version 4 is closed as `776ca872` wrote it, and all that is new belongs to version 5. The fields of a checkpoint are now listed with their versions too.
A checkpoint with an unknown field is not opened. Nor is it called damaged, since that would set a sound copy aside. The folders and a backup that `776ca872` wrote are kept as test data.

The simulator had founded every ordinary Body at the oldest version, so it would never have run what version 5 adds. It now founds them at the newest, except in the stories that go through an upgrade.

**Cost.** A checkpoint from before format 4 is decoded twice.

**What cannot be mended.** `c718c168` was never released, and no later build can teach it the record. The changelog says how to leave it.

**Tests.** `TestACheckpointWithAnUnknownFieldIsNeitherOpenedNorCalledDamaged` failed before. `TestNoFieldOfACheckpointChangesAndEachNewOneNamesItsVersion` holds the list, and `TestAnOldHomeWithDevicesOpensWhole` opens the archive.
