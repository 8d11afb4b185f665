# A Digest login sent back another realm than the server gave

**Found by** an independent tester (a model), on access and connectors.

**How it showed.** A server that checks the realm refused every login if its realm had a Latin-1 letter, a tab or a no-break space. An empty `opaque` was left out.

**Cause.** The library quotes as Go source does, whereas HTTP escapes only a quote and a backslash.

**Fix.** The library still computes the answer, but `challenge.header` writes it.

**Cost.** None.

**Test.** `TestDigestRepeatsTheServersWordsExactly`, which failed before.
