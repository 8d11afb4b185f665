# A tap entered twice if its input was renamed before the retry

**Found by** an independent tester (a model), on the page in a real browser.

**How it showed.** A tap's answer was lost, and a deploy renamed the input within the ten seconds of retries. The cat got two portions.

**Cause.** A tap's sender is named by a hash of its key and its input's name. The Body moves senders along with a rename, but the retry looked for another hash.

**Fix.** From version 5 the hash has the tile's name, which is what the request names. Calls and webhooks have [a fix of their own](call-repeats-after-rename.md).

**Cost.** A retry that spans the rise to version 5 can enter twice, if its tile and its input have different names.

**Test.** `TestATapEntersOnceThoughItsInputIsRenamedBeforeTheRetry`.
