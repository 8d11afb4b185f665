# A secret in JSON inside a URL was not hidden

**Found by** an independent tester (a model), on access and connectors.

**How it showed.** A server put a password with an umlaut into JSON, and the JSON into a link. The link reached an output with the password in it.

**Cause.** Each character could have JSON's escape or a URL's, but not one inside the other.

**Fix.** Where the text has an escaped backslash, the next few bytes are decoded as a URL's, and then matched as JSON.

**What is left.** A secret that is URL-escaped twice is not hidden. That comes from reading the code, and no test shows it.

**Cost.** None measured.

**Test.** `TestASecretIsHiddenInJSONInsideAURL`, which failed before.
