# A PIN was cut out of numbers, and a shorter one was not hidden at all

**Found by** independent testers (models).

**How it showed.** A meter with the PIN `000000` answered `{"volts":230.400000,"export":0.000000}`, which became invalid JSON. A command that repeated the secret `4711` was emitted as "unlocked with 4711".

**Cause.** Length alone decided what to hide in an answer: from six characters on, wherever the bytes occurred, and below that, nowhere.

**Fix.** The place decides too. A secret of up to ten digits stays where it is only a part of a number or a date. Any other under six characters stays where it is only a part of a word, in binary data, and where it is a name that the block reads.
Elsewhere both are hidden. Outside the strings of JSON the mask gets quotes, so that the other fields can still be read. Errors lose a secret wherever it occurs, as before.

**What lost.** To refuse a short secret in a block whose answer is read would shut out every device that takes only four digits.

**Cost.** A reading that equals a secret cannot be told from it. As a number it goes to `errors`, and as text it becomes `[secret]`.

**Test.** `TestAShortSecretOrPINIsHiddenButSpoilsNoReading` and `FuzzHidingAPINKeepsJSONValid`.
