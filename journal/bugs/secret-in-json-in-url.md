# A secret in JSON inside a URL was not hidden

**Found by** an independent tester (a model), on access and connectors.

**How it showed.** A server put a password with an umlaut into JSON, and the JSON into a link. The link reached an output with the password in it.

**Cause.** Each character could have JSON's escape or a URL's, but not one inside the other.

**Fix.** The whole text is decoded as a URL's, up to twice, and each level is searched. What is found there is hidden at its place in the original. That covers three levels of a URL's escapes, with JSON inside two.

**What failed.** Decoding only the few bytes after an escaped backslash. That missed a URL inside a URL, as a login page's `next` has.

**Cost.** An answer with escapes is copied up to twice, and searched up to three times for each secret.

**Test.** `TestASecretIsHiddenInJSONInsideAURL` and `TestASecretIsHiddenInAURLInsideAURL`, which failed before.
