# A secret in JSON inside JSON was not hidden, and a secret's second word was

**Found by** an independent tester (a model), on the fixes.

**How it showed.** A key with a `/` came back in a JSON text inside a JSON answer, and reached an output. With the secret `purple kitchen`, the answer `kitchen` was saved as `[secret]`.

**Cause.** Only one level of escapes was known. Whatever followed a space was taken for a credential, as in `Bearer ...`.

**Fix.** An escape may have several backslashes. Plain words count by themselves only after a scheme's name, or in errors.

**Cost.** None measured. A secret that itself has a backslash is still known at one level only.

**Test.** `TestASecretIsHiddenInNestedJSONButItsWordsAreNot`.
