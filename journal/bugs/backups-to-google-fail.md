# Every backup to Google's storage failed

**Found by** an independent tester (a model), who read the S3 library.

**How it showed.** Against a stand-in under Google's name, each backup failed with "MD5Sum cannot be calculated with size '-1'".

**Cause.** To that name the library sends the file in one streamed request, and refuses to give it a sum.

**Fix.** No sum is sent there. The backup is still read back and checked whole.

The same reading found that the library replaces `s3.amazonaws.com` with the server of the bucket's region. The stand-in confirmed that. It stays, since Amazon serves a bucket only there, and `allow network` judges the name that is really dialled. The manual now says so.

**Cost.** None. Neither provider's real service has been tried.

**Test.** `TestABackupReachesTheLargeProviders`, which failed before.
