# `url_secret` overwrote ordinary words in answers

**Found by** an independent tester (a model), on effects.

**How it showed.** A station's name became `[secret]`, and a field's name too, so its reading was null.

**Cause.** Any part of the URL of 12 characters passed for a key.

**Fix.** In answers, a part is a secret if it is the password, has a name such as `key`, or looks random: three turns between letters, digits and capitals, or
20 unbroken characters. Errors still lose the other parts.

**What failed.** That rule alone. Another tester showed `precipitationProbability` passing for random, and `signal` and `keyword` for the names of keys.
Taking only whole words for such names then let `dbpass` through, and sparing whatever the answer used as a field's name put a key into `errors`; a third tester showed both.
So any name with `pass` or the like in it counts again, but for a short list of ordinary words, and words joined by capitals are not random.
Since no such list is complete, a name that the block's own `path` or type spells is never hidden. The program is no secret, and no guess can then turn a reading into null.

**A URL of plain words.** A review of this journal (by a model) noted that a key of plain words, such as a push service's topic, still reached outputs. If no part of a secret URL looks like a key, each part of six characters or more is now hidden.

**Cost.** Such a URL's words are hidden also where they are innocent, unless the block reads them as names. Beside a recognised key, plain words stay in an answer: the same URL and answer may mean a place to one owner and a second key to another.

**Test.** `TestOnlyTheKeysInASecretURLAreHiddenInAnswers`, `TestWordsOfASecretURLStayInAnswers` and `TestASecretURLNeverHidesANameThatTheProgramReads`, which failed before, as did `TestTheWordsOfASecretURLAreItsKeyIfItHasNoOther`.

**A second key of plain words.** No rule can find one: `/purple-kitchen?key=K` and `/berlin-tempelhof?key=K` have the same form, and hiding both brings back the first bug. Commit `c0183d69` let the owner name such keys in the URL's fragment, which is never sent.
An independent tester (a model), on the latest fixes, showed that an ordinary anchor then spoiled readings: with `#kitchen`, a path through that name failed, and the word was saved as `[secret]`.
That rule was undone. `TestTheFragmentOfASecretURLHidesNothing` failed with it.

**Why no design can find it.** Take two owners with the same program and the secret `https://host/purple-kitchen?key=K`, whose server answers `{"name":"purple-kitchen"}`. For one, that is the room whose name must reach the output unchanged. For the other, it is a second key, which must not.
The Body has the same bytes in both runs. A review of the tests (by a model) asked that the doubt fall on the safe side, but there is none: hiding saves a wrong value, which was this entry's first bug, and refusing the URL stops the first owner's working program.

So the owner must say it, and already can. Every secret that a block uses is hidden whole, so such words can be made a secret of their own, and named in `secret_headers`.
`TestAKeyOfPlainWordsIsHiddenOnceItIsASecretOfItsOwn` shows both runs. It replaces a marked test whose wish contradicted `TestOnlyTheKeysInASecretURLAreHiddenInAnswers`.
