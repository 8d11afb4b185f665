# `url_secret` overwrote ordinary words in answers

**Found by** an independent tester (a model), on effects.

**How it showed.** A station's name became `[secret]`, and a field's name too, so its reading was null.

**Cause.** Any part of the URL of 12 characters passed for a key.

**Fix.** In answers, a part is a secret if it is the password, has a name such as `key`, or looks random: three turns between letters, digits and capitals, or
20 unbroken characters. Errors still lose the other parts.

**What failed.** That rule alone. Another tester showed `precipitationProbability` passing for random, and `signal` and `keyword` for the names of keys.
Such a name must now be a whole word or the end of one, and words joined by capitals are not random. Since no such list is complete, a part that the answer itself uses as a field's name is never hidden, so no guess can turn a reading into null.

**Cost.** A key that is made of plain words, and has no such name, stays in an answer. Nothing tells it from a place. So does one that a server uses as a field's name.

**Test.** `TestOnlyTheKeysInASecretURLAreHiddenInAnswers`, `TestWordsOfASecretURLStayInAnswers` and `TestASecretURLNeverHidesTheNameOfAField`, which failed before.
