# After a restore, the page could not continue on another host

**Found by** an independent tester (a model), on the operator's tools and the page.

**How it showed.** A browser stayed signed in through `recover --keep-devices`. When its host was lost, "Continue on b" opened a page that was signed out.

**Cause.** The new tab's address named the Body that the browser had signed in to, and the other host belonged only to the recovered one.

**Fix.** The address names the Body that last answered. So does the one by which the family's view opens the Body's own address.
The new tab still checks the token against that Body, so a token of another cannot replace a sign-in.

**Cost.** None.

**Test.** `TestAPageThatOutlivedARestoreContinuesOnAnotherHost` failed before.
