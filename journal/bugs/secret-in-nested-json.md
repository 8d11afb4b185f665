# A secret in JSON inside JSON was not hidden, and a secret's second word was

**Found by** an independent tester (a model), on the fixes.

**How it showed.** A key with a `/` came back in a JSON text inside a JSON answer, and reached an output. With the secret `purple kitchen`, the answer `kitchen` was saved as `[secret]`.

**Cause.** Only one level of escapes was known. Whatever followed a space was taken for a credential, as in `Bearer ...`.

**Fix.** An escape may have several backslashes. Plain words count by themselves only after a scheme's name, or in errors.

**What that missed.** A secret's own backslash was known at one level only; it is now known at four. An independent tester (a model) also showed that the password `Sommer 21` hid every reading of 21, since a number is no plain word.
A second word under six characters now counts by itself only after the exact name of a common scheme.

**Cost.** None measured.

**Test.** `TestASecretIsHiddenInNestedJSONButItsWordsAreNot`. `TestASecretWithABackslashIsHiddenAtEachDepthOfJSON` and `TestAShortSecondWordOfAPasswordHidesNoReading` failed before the second fix.
