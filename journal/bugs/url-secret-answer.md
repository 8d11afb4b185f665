# `url_secret` overwrote ordinary words in answers

**Found by** an independent tester (a model), on effects.

**How it showed.** A station's name became `[secret]`, and a field's name too, so its reading was null.

**Cause.** Any part of the URL of 12 characters passed for a key.

**Fix.** In answers, a part is a secret if it is the password, has a name such as `key`, or looks random: three turns between letters, digits and capitals, or
20 unbroken characters. Errors still lose the other parts.

**Cost.** A key that is made of plain words, and has no such name, stays in an answer. Nothing tells it from a place.

**Test.** `TestOnlyTheKeysInASecretURLAreHiddenInAnswers`, which failed before.
