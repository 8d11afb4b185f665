# The page handed its token to a remote holder

**Found by** an independent tester (a model), on the page in a real browser.

**How it showed.** The operator's view lost its host, and offered to continue on the co-op's remote holder. Pressing that button sent the owner's token there.

**Cause.** It offered every member that was up and had an address. The family's view already left remote holders out.

**Fix.** The operator's view does too.

**Cost.** None, since a remote holder serves no client.

**Test.** `TestThePageOffersNoRemoteHolderToContinueOn`, which failed before.
