# A hook's token came with advice that it could not follow

**Found by** a review of known issues.

**How it showed.** `token issue --role hook` suggested `status`, which is forbidden to that token.

**Cause.** All roles had one hint.

**Fix.** A hook's hint calls its webhook.

**Test.** `TestAHookTokenComesWithAHintThatWorks`, which failed before.
