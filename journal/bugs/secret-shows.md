# Secrets that were repeated in another spelling reached `status` and outputs

**Found by** two independent testers (models), on access and on effects.

**How it showed.** A key came back with `\/` for `/`, short or decoded from a `url_secret`, or as one line of several, and a `watch` token read it.

**Cause.** Only the exact bytes were sought, before the payload was decoded.

**Fix.** Each character may be spelt plainly, or as JSON or a URL escapes it. The secret's base64, each of its lines, and the decoded parts of a URL are sought
too.

**What failed.** Hiding after decoding is too late: the raw answer is saved first, and the processor that decodes it never sees secrets.

**Cost.** More scanning of each answer, not measured.

**Test.** `TestASecretIsHiddenHoweverItIsSpelt` and `TestEachLineOfASecretIsHidden`, which failed before.
