# Cards showed different things alike

**Found by** an independent tester (a model), on the page.

**How it showed.** An effect showed its internal order whether it had acted or not. A large value, a null and no value were all a dash, and a keyed `fold` showed nothing. An optional string could not be sent empty. Errors were in the browser's words.

**Cause.** A card showed the last stored value or a dash.

**Fix.** An effect's card says what is in its way, or that nothing is left to do. The other cases each have their words. An optional string has a box that sends a blank as empty text. A request that fails says that the host did not answer.

**Test.** `TestCardsTellApartWhatHasNoPlainValue`, which failed before.
