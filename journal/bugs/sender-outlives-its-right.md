# An open sender outlived its token's right

**Found by** an independent tester (a model), on access rules.

**How it showed.** A confined token had a sender open. One deploy removed that input, which took the name from the token for good, and the next added another input of the same name. The sender's next value entered that.

**Cause.** Only the opening of a sender was checked against the token's scope. A sender outlives its input, so that a rollback doubles nothing.

**Fix.** The leader checks each batch that would add values, if its caller has shown a token. It has the newest view, and knows the sender's input, which the caller's host does not after a reconnection. A sender still follows its input through a rename. Closing the senders at the deploy would have needed a new record, and lost their numbering.

**Test.** `TestASenderThatStaysOpenDoesNotReachANewcomer`.
