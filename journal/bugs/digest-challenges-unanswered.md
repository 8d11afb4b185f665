# Some lawful Digest challenges were never answered

**Found by** an independent tester (a model), on outside protocols.

**How it showed.** An `http` block failed with 401 for good if the server asked for `MD5-sess`, wrote `Realm=` with a capital, or put a tab after a comma.

**Cause.** The library compares names by case, skips only spaces, and has no session algorithms. Our own splitting of challenges also stopped at an empty item of the list, which the new test found.

**Fix.** `parseChallenge` reads parameters as RFC 9110 spells them. The library still computes the answer, and is given the session's key. One cnonce serves for a whole challenge, so a server that makes the key from the first cnonce and one that makes it from each get the same key.

**Cost.** None.

**Test.** `TestDigest` has four more challenges, and failed before.
